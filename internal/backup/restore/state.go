package restore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

const (
	formatVersion = 1
	historyLength = 16

	stateKey = "restore/state"
	// placementKey holds the placement of the running operation. It is large, so it is written once.
	placementKey = "restore/placement"
	noticeKey    = cluster.SharedPrefix + "restore"
)

// errSuperseded means that the operation changed state, by a cancellation, while a phase ran.
var errSuperseded = errors.New("the restore changed state")

// storedState is the document under stateKey.
type storedState struct {
	FormatVersion int `json:"format_version"`
	// Operations is ordered by id. Only the last can be running.
	Operations []Operation `json:"operations"`
	// LastGeneration is the highest generation ever staged. A failed operation's is not reused.
	LastGeneration base.Generation `json:"last_generation"`
}

func (s *storedState) getRunning() *Operation {
	if count := len(s.Operations); count > 0 && !s.Operations[count-1].State.IsFinal() {
		return &s.Operations[count-1]
	}
	return nil
}

// storedPlacement is the document under placementKey.
type storedPlacement struct {
	Layout topology.Layout `json:"layout"`
	// ReplacedGeneration is stored because a deposed coordinator's topology may already have the
	// new generation, which it must never fence.
	ReplacedGeneration base.Generation `json:"replaced_generation"`
	// UnavailableShards had no leader when the operation started, so the fence does not wait for them.
	UnavailableShards []base.ShardID `json:"unavailable_shards"`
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

func encodeDocument[Document storedState | storedPlacement | notice](key string, document Document) cluster.Put {
	value, err := json.Marshal(document)
	if err != nil {
		panic(fmt.Sprintf("encode document %q: %v", key, err))
	}
	return cluster.Put{Key: key, Value: value}
}

// Coordinator runs restores during one term. No other writer of the documents exists during the
// term, so updatePermit replaces update conditions.
type Coordinator struct {
	Environment
	term Term
	// updatePermit holds one element, except during an update.
	updatePermit chan struct{}
	// changes is notified after each update of the stored state.
	changes syncutil.Notifier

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
	if state.FormatVersion != formatVersion {
		return state, fmt.Errorf("document %q has format version %d, expected %d", stateKey, state.FormatVersion, formatVersion)
	}
	c.progressMutex.Lock()
	defer c.progressMutex.Unlock()
	if running := state.getRunning(); running != nil && running.ID == c.progressID && running.State == StateStaging {
		running.Progress = c.progress
	}
	return state, nil
}

func (c *Coordinator) loadPlacement() (placement storedPlacement, err error) {
	document, _, err := c.term.Get(placementKey)
	if err == nil {
		err = json.Unmarshal(document.Value, &placement)
	}
	return placement, err
}

// updateState commits the changes that edit makes to the state, atomically with its other changes.
func (c *Coordinator) updateState(edit func(*storedState, *cluster.Update) error) error {
	_ = c.Wait(context.Background(), c.updatePermit)
	defer func() { c.updatePermit <- struct{}{} }()
	state, err := c.loadState()
	if err != nil {
		return err
	}
	var update cluster.Update
	if err := edit(&state, &update); err != nil {
		return err
	}
	update.Puts = append(update.Puts, encodeDocument(stateKey, state))
	if err := c.term.Update(update); err != nil {
		return err
	}
	c.changes.Notify()
	return nil
}

// changeState stores next, provided that the stored operation is still in the state previous.
// layout is the placement that StateStarting switches to.
func (c *Coordinator) changeState(previous State, next Operation, layout *topology.Layout) error {
	err := c.updateState(func(state *storedState, update *cluster.Update) error {
		running := state.getRunning()
		if running == nil || running.ID != next.ID || running.State != previous {
			return errSuperseded
		}
		*running = next
		published, err := readNotice(c.term.GetTopology())
		if err != nil {
			return err
		}
		switch next.State {
		case StateStarting:
			update.Layout, published.UnfenceEpoch = layout, 0
		case StateRollingBack:
			published.AbandonedGeneration = max(published.AbandonedGeneration, next.Generation)
			if !next.FenceTime.IsZero() {
				published.UnfenceEpoch = next.ID
			}
		case StateComplete, StateFailed:
			update.Deletes = []string{placementKey}
		case StateStaging, StateFencing, StateSafetySnapshot:
			return nil
		}
		published.EndedID = next.ID
		update.Puts = append(update.Puts, encodeDocument(noticeKey, published))
		return nil
	})
	if err != nil {
		return err
	}
	c.Logger.Info("restore changed state", "restore", next.ID, "state", next.State, "snapshot", next.SnapshotID, "user", next.User, "reason", next.Reason)
	if next.State.IsFinal() {
		endedOperations.WithLabelValues(string(next.State)).Inc()
	}
	return nil
}
