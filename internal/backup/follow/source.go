package follow

import (
	"context"
	"crypto/ed25519"
	"reflect"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
)

// ErrNoRecoveryPoints means that a primary takes no cuts that a standby could follow.
var ErrNoRecoveryPoints = admin.Errorf(admin.ErrConflict, "the primary takes no recovery points; run `stillpoint snapshot schedule --recovery-interval 1s` there")

// Source says where a primary publishes its cuts.
type Source struct {
	Repository string `json:"repository"`
	Series     string `json:"series"`
	// PublicKeys is empty unless the primary signs its cuts.
	PublicKeys       []ed25519.PublicKey `json:"public_keys,omitempty"`
	RecoveryInterval catalog.Duration    `json:"recovery_interval"`
	Origin           Origin              `json:"origin,omitzero"`
}

// Cut identifies a snapshot or a recovery point.
type Cut struct {
	ID   string    `json:"id"`
	Time time.Time `json:"time"`
}

// Origin relates a cluster to the primary that it has followed.
type Origin struct {
	// Base is the cut of that primary with which the cluster was promoted. It is zero before that.
	Base Cut `json:"base,omitzero"`
	// LastUpload has the id and the time that separate the cluster's own cuts before the promotion from those after it.
	LastUpload Cut `json:"last_upload,omitzero"`
	// SourceCut, of that primary, has the same contents as OwnCut. Both are zero if no such pair is known.
	SourceCut repository.Link `json:"source_cut,omitzero"`
	OwnCut    repository.Link `json:"own_cut,omitzero"`
}

// isOutdated reports whether the cluster may have taken cut before it had the contents of o.Base.
func (o Origin) isOutdated(cut repository.Manifest) bool {
	return o.LastUpload.ID != "" && !(repository.Manifest{ID: o.LastUpload.ID, CutTime: o.LastUpload.Time}).Precedes(cut)
}

// DescribeSource returns this cluster as a Source. The result is valid with ErrNoRecoveryPoints too.
func (s *Service) DescribeSource(ctx context.Context) (Source, error) {
	c, err := s.getCoordinator(s.config.Member.GetCoordinator())
	if err != nil {
		return Source{}, err
	}
	header, err := c.Snapshots.GetHeader(ctx)
	if err == nil && header.Settings.RecoveryInterval == 0 {
		err = ErrNoRecoveryPoints
	}
	return Source{
		Repository: header.Repository, Series: header.Series, PublicKeys: snapshot.ListTrustedKeys(&header.Settings),
		RecoveryInterval: header.Settings.RecoveryInterval, Origin: c.getState().Origin,
	}, err
}

// UpdateSource follows the primary to another repository, series or signing key.
func (s *Service) UpdateSource(_ context.Context, source Source) error {
	c, err := s.getCoordinator(s.config.Member.GetCoordinator())
	if err != nil {
		return err
	}
	if state := c.getState(); state.Mode != modeFollowing || source.Repository == "" || reflect.DeepEqual(state.Request.Source, source) {
		return nil
	}
	defer c.interruptIteration()
	return c.updateState(func(state *storedState) { state.Request.Source = source })
}
