package restore

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// singleUpdateTerm ends after its first update.
type singleUpdateTerm struct {
	memoryTerm
	getContext func() context.Context
	cancel     context.CancelFunc
}

func (t singleUpdateTerm) Context() context.Context { return t.getContext() }

func (t singleUpdateTerm) Update(update system.Update) error {
	t.cancel()
	return t.memoryTerm.Update(update)
}

// foregroundScheduler starts no background task, because memoryTerm is not safe for concurrent use.
type foregroundScheduler struct{ runtimeScheduler }

func (foregroundScheduler) Go(func()) {}

func TestCoordinatorContinuesARestoreAfterAMissedSwitch(t *testing.T) {
	editor := topology.New("test", 1, "")
	editor.SetShard(topology.SystemShard, &topology.Shard{})
	editor.Generation = 2
	editor.SetDocument(stateKey, encodeDocument(stateKey, storedState{Operations: []Operation{{ID: 1, State: StateFencing, Generation: 2}}}).Value)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	term := singleUpdateTerm{memoryTerm{editor: editor}, func() context.Context { return ctx }, cancel}
	coordinator := NewCore(Environment{Scheduler: foregroundScheduler{}, Logger: slog.New(slog.DiscardHandler)}).GetCoordinator(term)
	coordinator.Run()
	if state, err := coordinator.loadState(); err != nil || state.getLast().State != StateStarting {
		t.Errorf("state = %s and error = %v, expected state %s", state.getLast().State, err, StateStarting)
	}
}
