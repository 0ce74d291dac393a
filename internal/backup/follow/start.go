package follow

import (
	"context"
	"errors"
	"fmt"

	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// ErrHasKeys refuses a StartRequest without Replace.
var ErrHasKeys = admin.Errorf(admin.ErrConflict, "the cluster holds keys; give --replace to discard them")

// StartRequest makes the cluster follow Source.
type StartRequest struct {
	// ID is the same for repetitions, and for nothing else.
	ID      string `json:"id"`
	Source  Source `json:"source"`
	Replace bool   `json:"replace,omitempty"`
	User    string `json:"user,omitempty"`
}

// StartResult names cuts in the cluster's own repository, where they exist.
type StartResult struct {
	SafetySnapshotID string `json:"safety_snapshot_id,omitempty"`
	// CommonCutID is the cut of this cluster with which the source was promoted.
	CommonCutID string `json:"common_cut_id,omitempty"`
}

// HasKeys reports whether Start would need StartRequest.Replace. A shard without a leader counts as having keys.
func (s *Service) HasKeys(ctx context.Context) (hasKeys bool, err error) {
	err = s.runCommand(ctx, false, func(ctx context.Context, c *coordinator) (err error) {
		_, hasKeys, err = c.runAction(ctx, actionInspect)
		return err
	})
	if errors.Is(err, errNoLeader) {
		return true, nil
	}
	return hasKeys, err
}

// CheckShards fails unless every shard has a leader. It does not wait for a running step.
func (s *Service) CheckShards(ctx context.Context) error {
	c, err := s.getCoordinator(s.config.Member.GetCoordinator())
	if err == nil {
		_, err = c.runRound(ctx, roundRequest{Action: actionInspect, Generation: c.term.GetTopology().Generation})
	}
	return err
}

// Start fences the shards and takes the safety snapshot. The copy, or the rewind of a former primary, follows in the background.
func (s *Service) Start(ctx context.Context, request StartRequest) (result StartResult, err error) {
	c, err := s.getCoordinator(s.config.Member.GetCoordinator())
	if err != nil {
		return result, err
	}
	if state := c.getState(); state.Request.ID == request.ID {
		return state.Result, nil
	}
	err = s.runCommand(ctx, true, func(ctx context.Context, c *coordinator) (err error) {
		if c.getState().Request.ID != request.ID {
			err = c.startFollowing(ctx, request)
		}
		result = c.getState().Result
		return err
	})
	return result, err
}

func (c *coordinator) startFollowing(ctx context.Context, request StartRequest) error {
	if err := c.stopFollowing(ctx); err != nil {
		return err
	}
	if c.term.GetTopology().IsReplacing {
		return admin.Errorf(admin.ErrConflict, "a restore is still running")
	}
	next := storedState{FormatVersion: formatVersion, Mode: modeFollowing, Request: request}
	err := c.applyStoredStep(ctx)
	if err == nil {
		err = c.saveContents(ctx, &next)
	}
	next.MixedGeneration = c.getState().MixedGeneration
	if errors.Is(err, errNoLeader) && request.Replace {
		err = nil
		if at := c.getState().Position; at.hasSourceCut() {
			next.MixedGeneration = at.Generation
		} else {
			next.UnsavedGeneration = c.term.GetTopology().Generation
		}
	}
	if err != nil {
		return err
	}
	return c.updateState(func(state *storedState) { *state = next })
}

// saveContents sets next.Result, and next.Position if the contents spare a copy.
func (c *coordinator) saveContents(ctx context.Context, next *storedState) error {
	previous, source, action := c.getState(), next.Request.Source, kv.StandbyFence
	if previous.Position.hasSourceCut() {
		action = actionInspect // A fence would rename the contents.
	}
	fence, hasKeys, err := c.runAction(ctx, action)
	switch {
	case err != nil:
		return err
	case hasKeys && !next.Request.Replace:
		return ErrHasKeys
	case previous.MixedGeneration == fence.Generation:
		return nil
	case previous.Position.hasSourceCut() && previous.Position.Cut.Manifest.IsOfCluster(source.Series):
		next.Position, next.Origin = previous.Position, previous.Origin
	}
	current, origin := c.term.GetTopology(), source.Origin
	isOwnCut := func(id string) bool { return id != "" && repository.Manifest{ID: id}.IsOfCluster(current.ClusterID) }
	if !previous.Position.hasSourceCut() && isOwnCut(origin.Base.ID) {
		next.Result.CommonCutID = origin.Base.ID
	}
	savedID := previous.FinalCutID
	if savedID != next.Result.CommonCutID || previous.FinalHistory != readShardHistory(current) {
		savedID = ""
	}
	if savedID == "" && hasKeys {
		savedID, err = c.takeSafetySnapshot(ctx)
		next.Result.SafetySnapshotID = savedID
	}
	if savedID == "" || next.Result.CommonCutID == "" || !isOwnCut(origin.SourceCut.ID) {
		return err
	}
	saved, err := c.readManifest(ctx, current.RepositoryURL, savedID)
	if !saved.IsPartial() {
		next.Position = &position{Cut: newCutReference(current.RepositoryURL, saved), Step: fence.Step, Generation: fence.Generation, IsOwnCut: true}
		next.Origin = Origin{SourceCut: origin.OwnCut, OwnCut: origin.SourceCut}
	}
	return err
}

func (c *coordinator) takeSafetySnapshot(ctx context.Context) (id string, err error) {
	outcome, err := c.Snapshots.CreateSafetySnapshot(ctx, formatRequestID(c.allocateStep()), 0)
	if err == nil && !outcome.State.HasCut() {
		err = fmt.Errorf("state %s: %s", outcome.State, outcome.Reason)
	}
	if err != nil {
		return "", fmt.Errorf("the safety snapshot failed: %w", err)
	}
	return outcome.ID, nil
}
