package follow

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const (
	stateKey      = "follow/state"
	formatVersion = 1
)

type mode string

const (
	// modeNone is that of a cluster that owns its contents.
	modeNone      mode = ""
	modeFollowing mode = "following"
	modeStopped   mode = "stopped"
)

// storedState is the document under stateKey. Its pointers are replaced, never modified.
type storedState struct {
	FormatVersion int          `json:"format_version"`
	Mode          mode         `json:"mode,omitempty"`
	Request       StartRequest `json:"request,omitzero"`
	Result        StartResult  `json:"result,omitzero"`
	// Position is nil unless every shard has applied or stored one cut.
	Position *position `json:"position,omitempty"`
	// Copy is the restore that may be running.
	Copy *storedCopy `json:"copy,omitempty"`
	// MixedGeneration is a generation in which a shard has lost steps, so that it holds no cut.
	MixedGeneration base.Generation `json:"mixed_generation,omitempty"`
	// UnsavedGeneration is a generation of which Start could take no safety snapshot.
	UnsavedGeneration base.Generation `json:"unsaved_generation,omitempty"`
	// FinalCutID is a cut that has the present contents, unless the shards have left FinalHistory, because they have been fenced ever since.
	FinalCutID   string       `json:"final_cut_id,omitempty"`
	FinalHistory shardHistory `json:"final_history,omitzero"`
	Origin       Origin       `json:"origin,omitzero"`
}

// cutReference has all that a node needs to open a cut whose signature the coordinator has checked.
type cutReference struct {
	Repository string              `json:"repository"`
	Link       repository.Link     `json:"link"`
	Manifest   repository.Manifest `json:"manifest"`
}

func newCutReference(location string, manifest repository.Manifest) cutReference {
	return cutReference{Repository: location, Link: manifest.GetLink(), Manifest: manifest}
}

type position struct {
	Cut        cutReference    `json:"cut"`
	Step       kv.StandbyStep  `json:"step"`
	Generation base.Generation `json:"generation"`
	// IsOwnCut is set while Cut is the safety snapshot of a former primary.
	IsOwnCut bool `json:"is_own_cut,omitempty"`
}

// hasSourceCut accepts a nil p.
func (p *position) hasSourceCut() bool { return p != nil && !p.IsOwnCut }

// shardHistory changes whenever a restore or a recovery replaces the state of a shard.
type shardHistory struct {
	Generation      base.Generation `json:"generation"`
	RecoveryTermSum uint64          `json:"recovery_term_sum"`
}

func readShardHistory(current *topology.Topology) shardHistory {
	history := shardHistory{Generation: current.Generation}
	for index := range current.GetShardCount() {
		history.RecoveryTermSum += current.GetShard(base.ShardID(index + 1)).RecoveryTerm
	}
	return history
}

// coordinator is the only writer of the document during one term.
type coordinator struct {
	Config
	term    *cluster.Coordinator
	changes syncutil.Notifier

	// permit allows one command or iteration at a time, and guards stepCount, stepLimit and finder.
	permit    *semaphore.Weighted
	stepCount uint64
	stepLimit stepLimit
	finder    *cutFinder

	updateMutex sync.Mutex
	// mutex guards the remaining fields, and is never held across a call.
	mutex sync.Mutex
	state storedState
	// appliedHistory is that at which all shards were last seen at state.Position, or zero.
	appliedHistory  shardHistory
	lastError       error
	isCatchingUp    bool
	cancelIteration context.CancelFunc
	// progressTime is when the position last changed in this term.
	progressTime time.Time
}

func newCoordinator(config Config, term *cluster.Coordinator) (*coordinator, error) {
	c := &coordinator{Config: config, term: term, permit: semaphore.NewWeighted(1), stepLimit: minStepLimit, cancelIteration: func() {}}
	document, isFound, err := term.Get(stateKey)
	if isFound {
		err = json.Unmarshal(document.Value, &c.state)
	}
	if c.state.FormatVersion > formatVersion {
		err = fmt.Errorf("document %q has format version %d, expected at most %d: %w", stateKey, c.state.FormatVersion, formatVersion, base.ErrUnknownVersion)
	}
	return c, err
}

func (c *coordinator) getState() storedState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.state
}

// updateState commits the changes that edit makes. A new position closes the gate of the cluster's own cuts.
func (c *coordinator) updateState(edit func(*storedState)) error {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	state := c.getState()
	state.FormatVersion = formatVersion
	edit(&state)
	value, err := json.Marshal(state)
	if err == nil {
		err = c.term.Update(system.Update{Puts: []system.Put{{Key: stateKey, Value: value}}})
	}
	if err != nil {
		return err
	}
	defer c.changes.Notify()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state.Position != c.state.Position {
		c.appliedHistory, c.progressTime = shardHistory{}, time.Now()
	}
	c.state = state
	return nil
}

func (c *coordinator) allocateStep() kv.StandbyStep {
	c.stepCount++
	return kv.StandbyStep{Term: c.term.GetTerm(), Number: c.stepCount}
}

func formatRequestID(step kv.StandbyStep) string {
	return fmt.Sprintf("standby-%d-%d", step.Term, step.Number)
}

// readCutGate lets the cluster take a cut of its own only between two steps.
func (c *coordinator) readCutGate() catalog.CutGate {
	c.mutex.Lock()
	state, appliedHistory := c.state, c.appliedHistory
	c.mutex.Unlock()
	current := c.term.GetTopology()
	switch {
	case state.MixedGeneration != 0 && state.MixedGeneration == current.Generation:
		return catalog.CutGate{IsClosed: true}
	case state.Position == nil:
		return catalog.CutGate{IsClosed: state.Copy != nil && state.Copy.ReplacedGeneration != current.Generation}
	case state.Position.IsOwnCut:
		return catalog.CutGate{}
	default:
		return catalog.CutGate{IsClosed: appliedHistory != readShardHistory(current), SourceCut: state.Position.Cut.Link}
	}
}
