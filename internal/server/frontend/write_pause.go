package frontend

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/lease"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

const (
	writePauseKey = system.WritePauseKey
	// maxWritePauseBytes bounds that document.
	maxWritePauseBytes = 2 << 10
)

// WritePause says whether all nodes refuse the writes of clients.
type WritePause struct {
	IsPaused bool   `json:"paused"`
	Reason   string `json:"reason,omitempty"`
	// ExemptUsers may still write, for example to repair data.
	ExemptUsers []string `json:"exempt_users,omitempty"`
	// User and Time are set by the coordinator.
	User string    `json:"user,omitempty"`
	Time time.Time `json:"time,omitzero"`
}

// WritePauseResult is the response of SetWritePauseRoute.
type WritePauseResult struct {
	WritePause
	// UnconfirmedNodes did not confirm the change. They learn of it from the coordinator or the repository.
	UnconfirmedNodes []base.NodeID `json:"unconfirmed_nodes"`
}

// SetWritePauseRoute pauses or resumes writes, and waits until the nodes have applied that.
var SetWritePauseRoute = admin.Route[WritePause, WritePauseResult]{
	Method: http.MethodPost, Path: "/v1/write-pause", Role: auth.RoleAdmin, RunsOnCoordinator: true, IsIdempotent: true,
	StoresResponse: true, RequiredFields: []string{"paused"},
}

// saveTopologyMethod returns once the node has stored the given version of the topology, so that it
// applies the pause after a restart even before it reaches the coordinator.
var saveTopologyMethod = transport.Method[uint64, struct{}]{Name: "frontend.save_topology"}

// cachedWritePause is the decoded pause of one topology.
type cachedWritePause struct {
	topology *topology.Topology
	missed   *lease.MissedPause
	WritePause
}

// GetWritePause returns the pause that this node applies. The result is read-only.
func (s *Server) GetWritePause() *WritePause {
	// A missed pause ends when the topology has it, so it must be read first.
	missed := s.Membership.GetMissedPause()
	current, cached := s.Membership.GetTopology(), s.writePause.Load()
	if cached == nil || cached.topology != current || cached.missed != missed {
		cached = &cachedWritePause{topology: current, missed: missed}
		var document []byte
		if missed != nil {
			document = missed.Document
		} else if current != nil {
			document = current.Documents[writePauseKey]
		}
		if document != nil {
			// A document that cannot be decoded pauses every user.
			_ = json.Unmarshal(document, &cached.WritePause)
			cached.IsPaused = true
		}
		s.writePause.Store(cached)
	}
	return &cached.WritePause
}

// checkWritePause returns the error reply if writes are paused for user.
func (s *Server) checkWritePause(user *auth.User) error {
	if pause := s.GetWritePause(); pause.IsPaused && !slices.Contains(pause.ExemptUsers, user.Name) {
		return replyError("TRYAGAIN Not applied: an operator has paused writes")
	}
	return nil
}

// setWritePause implements SetWritePauseRoute.
func (s *Server) setWritePause(ctx context.Context, coordinator *cluster.Coordinator, pause WritePause) (WritePauseResult, error) {
	if coordinator == nil {
		return WritePauseResult{}, system.ErrNotCoordinator
	}
	for _, name := range pause.ExemptUsers {
		if users := s.Security.Users; users != nil && !users.HasUser(name) {
			return WritePauseResult{}, admin.Errorf(admin.ErrInvalid, "the exempt user %.64q is not in the users file; writes were not paused", name)
		}
	}
	pause.User, pause.Time = admin.GetUserName(ctx), time.Now().UTC()
	document, err := json.Marshal(pause)
	if err != nil || len(document) > maxWritePauseBytes {
		return WritePauseResult{}, admin.Errorf(admin.ErrInvalid, "the reason and the exempt users exceed the limit of %d bytes", maxWritePauseBytes)
	}
	update := system.Update{Deletes: []string{writePauseKey}}
	if pause.IsPaused {
		update = system.Update{Puts: []system.Put{{Key: writePauseKey, Value: document}}}
	}
	if err := coordinator.Update(update); err != nil {
		return WritePauseResult{}, err
	}
	_, failedNodes := callAllNodes(ctx, s, saveTopologyMethod, coordinator.GetTopology().Version)
	if pause.IsPaused {
		err = cmp.Or(coordinator.WaitForObservation(ctx), coordinator.WaitUntilRecoverable(ctx, coordinator.IsPauseRecorded))
	}
	if err == nil {
		err = coordinator.PublishPause(ctx, failedNodes)
	}
	return WritePauseResult{WritePause: pause, UnconfirmedNodes: failedNodes}, err
}

func saveTopology(ctx context.Context, member *cluster.Member, version uint64) error {
	for changes := member.Changes(); member.GetTopology().Version < version; changes = member.Changes() {
		select {
		case <-changes:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return member.SaveTopology()
}
