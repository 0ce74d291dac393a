package reconcile

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
)

// A recovery re-forms the system group from one replica. Every other survivor must erase its replica before it
// can receive a new one, so it keeps the state in a file, from which another recovery can start.
const (
	savedSystemStateName    = "system-state"
	savedSystemStateVersion = 1
)

// savedSystemState is the applied state of an erased replica of the system group.
type savedSystemState struct {
	replica base.ReplicaID
	applied storage.Applied
	// records holds length-prefixed keys and values, by ascending key.
	records []byte
}

func hasIntactState(status multiraft.ReplicaStatus) bool {
	return len(status.Voters) > 0 && !status.IsDamaged
}

func hasSeveralVoters(shard *topology.Shard) bool { return len(shard.Replicas) > 1 && !shard.IsMoving }

func isUnreadable(err error) bool {
	return errors.Is(err, base.ErrCorrupt) || errors.Is(err, syscall.EIO)
}

// saveSystemState must precede the removal of the local replica of the system group, which status describes.
func (r *Reconciler) saveSystemState(current *topology.Topology, status multiraft.ReplicaStatus) error {
	shard := current.GetShard(topology.SystemShard)
	if status.Replica >= shard.RecoveredReplica || !hasIntactState(status) || hasSeveralVoters(shard) {
		return nil
	}
	data, err := r.encodeSystemState(status.Replica)
	if isUnreadable(err) {
		r.Logger.Error("cannot save the replica of the former system group", "error", err)
		return nil
	} else if err != nil {
		return err
	}
	return r.Config.Directory.WriteFile(savedSystemStateName, data)
}

func (r *Reconciler) encodeSystemState(replica base.ReplicaID) ([]byte, error) {
	engine := r.Engine.Load()
	group, err := engine.OpenGroup(base.SystemGroup)
	if err != nil {
		return nil, err
	}
	// A node that has just started may still be replaying its log.
	log, _ := r.Host.DescribeLog(base.SystemGroup)
	for deadline := time.Now().Add(system.LongCallTimeout); group.GetApplied().Index < log.CommitIndex && time.Now().Before(deadline); {
		if err := syncutil.Sleep(r.Context, system.MinRetryDelay); err != nil {
			return nil, err
		}
	}
	pin, err := engine.Pin([]base.GroupID{base.SystemGroup})
	if err != nil {
		return nil, err
	}
	defer pin.Close()
	applied, _ := pin.GetApplied(base.SystemGroup) // The pin has the group.
	data := base.AppendUvarints([]byte{savedSystemStateVersion}, uint64(replica), applied.Index, applied.Term)
	err = pin.GetReader(base.SystemGroup).Scan(nil, nil, func(key, value []byte) bool {
		data = base.AppendBytes(base.AppendBytes(data, key), value)
		return true
	})
	return data, err
}

// findSavedSystemState returns nil if the node has an intact replica of the system group, or no readable file.
func (r *Reconciler) findSavedSystemState() (*savedSystemState, error) {
	if status, _ := r.Host.GetStatus(base.SystemGroup); hasIntactState(status) {
		return nil, nil
	}
	data, err := r.Config.Directory.ReadFile(savedSystemStateName)
	if errors.Is(err, fs.ErrNotExist) || isUnreadable(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	decoder := base.NewDecoder(data)
	decoder.ReadVersion(savedSystemStateName, savedSystemStateVersion)
	saved := &savedSystemState{base.ReplicaID(decoder.ReadUvarint()), storage.Applied{Index: decoder.ReadUvarint(), Term: decoder.ReadUvarint()}, decoder.ReadRest()}
	return saved, decoder.Err()
}

// describeLog presents s to PlanRecovery as a replica that has a state, and is none of the voters of shard.
func (s *savedSystemState) describeLog(shard *topology.Shard) reform.ReplicaLog {
	log := multiraft.LogDescription{Term: s.applied.Term, LastTerm: s.applied.Term, LastIndex: s.applied.Index, CommitIndex: s.applied.Index}
	return reform.ReplicaLog{LogDescription: log, Group: base.SystemGroup, Replica: s.replica, Voters: shard.Replicas}
}

// recoverFromSavedState re-forms the system group, whose placement is shard.
func (r *Reconciler) recoverFromSavedState(saved *savedSystemState, shard *topology.Shard) error {
	loader, err := r.Engine.Load().NewLoader(base.SystemGroup)
	if err != nil {
		return err
	}
	defer loader.Discard()
	decoder := base.NewDecoder(saved.records)
	for decoder.Len() > 0 && err == nil {
		err = loader.Add(decoder.ReadBytes(), decoder.ReadBytes())
	}
	if err := errors.Join(err, decoder.Err(), loader.Finish(saved.applied)); err != nil {
		return fmt.Errorf("load the file %s: %w", savedSystemStateName, err)
	}
	return r.installRecoveredState(base.SystemGroup, shard, loader)
}

// deleteObsoleteSystemState deletes the file once this node or several others have the re-formed group.
func (r *Reconciler) deleteObsoleteSystemState(current *topology.Topology) {
	shard := current.GetShard(topology.SystemShard)
	status, _ := r.Host.GetStatus(base.SystemGroup)
	if shard.RecoveredReplica != 0 && (hasSeveralVoters(shard) || hasIntactState(status) && status.Replica >= shard.RecoveredReplica) {
		_ = r.Config.Directory.GetFileSystem().Remove(r.Config.Directory.GetPath(savedSystemStateName)) // Each version of the topology repeats it.
	}
}
