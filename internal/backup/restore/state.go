package restore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	// formatVersion 1 has a subset of the fields of version 2.
	formatVersion = 2
	historyLength = 16

	stateKey = "restore/state"
	// placementKey holds the placement of the running operation. It is large, so only a revision rewrites it.
	placementKey = "restore/placement"
	// retainedKey holds the placement of storedState.Retained.
	retainedKey = "restore/retained"
	noticeKey   = system.SharedPrefix + "restore"
)

// errSuperseded means that the operation changed state, by a cancellation, while a phase ran.
var errSuperseded = errors.New("the restore changed state")

// storedState is the document under stateKey.
type storedState struct {
	FormatVersion int `json:"format_version"`
	// Operations is ordered by id. Only the last can be running.
	Operations []Operation `json:"operations"`
	// LastGeneration is the highest generation ever staged. Only that of Retained is reused.
	LastGeneration base.Generation `json:"last_generation"`
	// Retained is the failed operation whose staged shards the nodes still keep, if any.
	Retained *Operation `json:"retained,omitempty"`
	// RecoveryTerm is that of the system group when the state was last aligned with the topology.
	RecoveryTerm uint64 `json:"recovery_term,omitempty"`
	// MayHaveUnknownFences is set from a start from copies until no restore is running.
	MayHaveUnknownFences bool `json:"may_have_unknown_fences,omitempty"`
	// Requests holds the recent requests, oldest first.
	Requests []storedRequest `json:"requests,omitempty"`
}

func (s *storedState) getRunning() *Operation {
	if count := len(s.Operations); count > 0 && !s.Operations[count-1].State.IsFinal() {
		return &s.Operations[count-1]
	}
	return nil
}

// getLast returns the newest operation, which is zero if there is none.
func (s *storedState) getLast() Operation {
	if len(s.Operations) == 0 {
		return Operation{}
	}
	return s.Operations[len(s.Operations)-1]
}

// storedPlacement is the document under placementKey.
type storedPlacement struct {
	Layout topology.Layout `json:"layout"`
	// ReplacedGeneration is stored because a deposed coordinator's topology may already have the
	// new generation, which it must never fence.
	ReplacedGeneration base.Generation `json:"replaced_generation"`
	// UnavailableShards had no leader when the operation started, so the fence does not wait for them.
	UnavailableShards []base.ShardID `json:"unavailable_shards"`
	// Revision counts the changes of Layout since the operation started.
	Revision int `json:"revision,omitempty"`
	// StatementHash is that of StageRequest.
	StatementHash repository.Hash `json:"statement_hash,omitzero"`
	// nodes may receive shards. It is set only during planning.
	nodes []*topology.Node
	// replacedWatches is the result of collectReplacedWatches. It is set only for the switch.
	replacedWatches []byte
}

// notice is the document under noticeKey, which every node sees in its topology.
type notice struct {
	// EndedID is the last operation that needs no more staging.
	EndedID uint64 `json:"ended_id"`
	// Staged generations up to AbandonedGeneration that are above the topology's never go live.
	AbandonedGeneration base.Generation `json:"abandoned_generation"`
	// UnfenceEpoch is the last failed operation that may have fenced the live generation, or 0.
	UnfenceEpoch uint64 `json:"unfence_epoch"`
}

func readNotice(current *topology.Topology) (result notice, err error) {
	if value := current.Documents[noticeKey]; value != nil {
		err = json.Unmarshal(value, &result)
	}
	return result, err
}

func encodeDocument[Document storedState | storedPlacement | notice | stagingDelays | []KeptGeneration](key string, document Document) system.Put {
	value, err := json.Marshal(document)
	if err != nil {
		panic(fmt.Sprintf("encode document %q: %v", key, err))
	}
	return system.Put{Key: key, Value: value}
}

// Coordinator runs restores during one term. No other writer of the documents exists during the
// term, so updatePermit replaces update conditions.
type Coordinator struct {
	Environment
	term Term
	// updatePermit holds one element, except during an update.
	updatePermit chan struct{}
	// changes is notified after an operation has started or changed its State.
	changes syncutil.Notifier
	// salvageCopyCount numbers the directories of salvage copies, also across repetitions of a phase. Only Run uses it.
	salvageCopyCount int
	// unreadCopies has the copy of each kept generation whose read has no verdict. Only verifySafetySnapshots uses it.
	unreadCopies map[base.Generation]writtenCopy
	// intactCopies has the verified copy of each generation that is still kept. Only verifySafetySnapshots uses it.
	intactCopies map[base.Generation]writtenCopy

	progressMutex sync.Mutex
	// progress belongs to the operation progressID.
	progress   Progress
	progressID uint64
}

func (c *Coordinator) setProgress(id uint64, progress Progress) {
	c.progressMutex.Lock()
	defer c.progressMutex.Unlock()
	c.progressID, c.progress = id, progress
}

// loadState returns the stored state, with the current progress if an operation is staging.
func (c *Coordinator) loadState() (storedState, error) {
	state := storedState{FormatVersion: formatVersion, Operations: []Operation{}}
	document, isFound, err := c.term.Get(stateKey)
	if err != nil || !isFound {
		return state, err
	}
	if err := json.Unmarshal(document.Value, &state); err != nil {
		return state, fmt.Errorf("decode document %q: %w", stateKey, err)
	}
	if state.FormatVersion > formatVersion {
		return state, fmt.Errorf("document %q has format version %d, expected at most %d: %w", stateKey, state.FormatVersion, formatVersion, base.ErrUnknownVersion)
	}
	state.FormatVersion = formatVersion
	c.progressMutex.Lock()
	defer c.progressMutex.Unlock()
	if running := state.getRunning(); running != nil && running.ID == c.progressID && running.State == StateStaging {
		running.Progress = c.progress
	}
	return state, nil
}

func (c *Coordinator) loadPlacement(key string) (placement storedPlacement, err error) {
	document, _, err := c.term.Get(key)
	if err == nil {
		err = json.Unmarshal(document.Value, &placement)
	}
	return placement, err
}

// stateChange is one atomic change of the documents and the topology.
type stateChange struct {
	storedState
	notice notice
	// kept is the document under keptGenerationsKey.
	kept   []KeptGeneration
	update system.Update
}

// discardRetained makes the nodes erase the shards that they keep for a repetition.
func (s *stateChange) discardRetained() {
	if s.Retained != nil {
		s.notice.AbandonedGeneration, s.Retained = max(s.notice.AbandonedGeneration, s.Retained.Generation), nil
		s.update.Deletes = append(s.update.Deletes, retainedKey)
	}
}

// updateState commits the changes that edit makes.
func (c *Coordinator) updateState(edit func(*stateChange) error) error {
	_ = c.Wait(context.Background(), c.updatePermit)
	defer func() { c.updatePermit <- struct{}{} }()
	state, err := c.loadState()
	if err != nil {
		return err
	}
	published, err := readNotice(c.term.GetTopology())
	if err != nil {
		return err
	}
	kept, err := readKeptGenerations(c.term.GetTopology())
	if err != nil {
		return err
	}
	change, previous := stateChange{storedState: state, notice: published, kept: slices.Clone(kept)}, state.getLast()
	if c.isMisaligned(state) {
		change.realignState(c.term.GetTopology())
	}
	if err := edit(&change); err != nil {
		return err
	}
	change.endUnknownFences()
	change.update.Puts = append(change.update.Puts, encodeDocument(stateKey, change.storedState))
	if change.notice != published {
		change.update.Puts = append(change.update.Puts, encodeDocument(noticeKey, change.notice))
	}
	if !slices.Equal(change.kept, kept) {
		change.update.Puts = append(change.update.Puts, encodeDocument(keptGenerationsKey, change.kept))
	}
	if err := c.term.Update(change.update); err != nil {
		return err
	}
	if next := change.getLast(); next.ID != previous.ID || next.State != previous.State {
		c.changes.Notify()
	}
	return nil
}

// changeState stores next, provided that the stored operation is still in the state previous.
// StateStarting switches to the layout of planned.
func (c *Coordinator) changeState(previous State, next Operation, planned storedPlacement) error {
	err := c.updateState(func(change *stateChange) error {
		running := change.getRunning()
		if running == nil || running.ID != next.ID || running.State != previous {
			return errSuperseded
		}
		*running = next
		switch next.State {
		case StateStaging, StateSafetySnapshot, StateTakingOver:
			return nil
		case StateFencing:
			change.update.Replacement = &system.Replacement{IsRunning: true, FencedShards: planned.UnavailableShards}
			return nil
		case StateStarting:
			change.update.Layout, change.update.Replacement, change.notice.UnfenceEpoch = &planned.Layout, &system.Replacement{}, 0
			if next.MayHavePartialTransactions {
				change.update.Puts = []system.Put{{Key: topology.PartialTransactionsKey, Value: topology.EncodePartialTransactions(planned.Layout.Generation)}}
			}
			if c.term.GetTopology().AwaitsInitialRestore() {
				change.update.Deletes = append(change.update.Deletes, topology.InitialRestoreKey)
			}
			change.putReplacedWatches(planned.replacedWatches, c.term.GetTopology().Documents[ReplacedWatchesKey] != nil)
			if next.KeepsReplacedData {
				change.kept = append(change.kept, KeptGeneration{Generation: planned.ReplacedGeneration, OperationID: next.ID, SnapshotID: next.SafetySnapshotID})
			}
		case StateRollingBack:
			change.update.Replacement = &system.Replacement{}
			if next.IsResumable {
				change.Retained, change.update.Puts = &next, []system.Put{encodeDocument(retainedKey, planned)}
				change.Retained.EndTime = c.GetWallTime()
			} else {
				change.notice.AbandonedGeneration = max(change.notice.AbandonedGeneration, next.Generation)
			}
			if !next.FenceTime.IsZero() {
				change.notice.UnfenceEpoch = max(change.notice.UnfenceEpoch, next.ID)
			}
		case StateComplete, StateFailed:
			change.update.Deletes = append([]string{placementKey}, listDelaysKeys(planned.Layout)...)
		}
		change.notice.EndedID = max(change.notice.EndedID, next.ID)
		return nil
	})
	if err != nil {
		return err
	}
	c.Logger.Info("restore changed state", "restore", next.ID, "state", next.State, "snapshot", next.SnapshotID, "user", next.User, "reason", next.Reason)
	if next.State.IsFinal() {
		event := "succeeded"
		if next.State == StateFailed {
			event = "failed"
		}
		c.Logger.Info("audit", "user", next.User, "event", event, "request_id", next.Request.RequestID, "restore", next.ID, "state", next.State, "reason", next.Reason)
	}
	if next.State.IsFinal() {
		endedOperations.WithLabelValues(string(next.State)).Inc()
	}
	return nil
}
