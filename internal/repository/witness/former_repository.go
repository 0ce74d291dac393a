package witness

import (
	"context"
	"errors"
)

// ErrClaimedByOther means that another copy of the cluster runs with a repository that this one has left.
var ErrClaimedByOther = errors.New("another copy of this cluster claims the incarnation in the former repository")

// AddOwnedLocation records that this process has held the incarnation in the repository at location.
func (c *Client) AddOwnedLocation(location string) { c.ownedLocations.Store(location, true) }

// RequireFormerOwnership must succeed before a write to a repository that the cluster has left. An incarnation in the
// new repository proves nothing there, because a clone may have left its original's without ever having read it.
// It takes ObservationDuration unless this process has held the incarnation there.
func (s Store) RequireFormerOwnership(ctx context.Context) error {
	if _, isOwned := s.client.ownedLocations.Load(s.location); isOwned {
		return nil
	}
	isQuiet, err := s.ObserveIncarnation(ctx)
	if err != nil {
		return err
	} else if !isQuiet {
		return ErrClaimedByOther
	}
	s.client.AddOwnedLocation(s.location)
	return nil
}
