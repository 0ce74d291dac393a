package witness

import (
	"context"
	"slices"
	"time"
)

const (
	restoresName = "restores"
	// maxRestoreCount bounds the list in the register.
	maxRestoreCount = 16
)

// Restore says that another cluster has restored a cut from this repository, and records its own cuts elsewhere. It is not
// signed, so a reader may only refuse something because of it.
type Restore struct {
	// ClusterID and Repository are those of the restoring cluster. Repository is empty if that has none.
	ClusterID  string    `json:"cluster_id"`
	Repository string    `json:"repository,omitempty"`
	CutID      string    `json:"cut_id"`
	Time       time.Time `json:"time"`
}

// RecordRestore adds restore to the register of the store's cluster, in place of an earlier one by the same cluster.
func (s Store) RecordRestore(ctx context.Context, restore Restore) error {
	return s.runSession(ctx, func(s session) error {
		return updateRegister(s, restoresName, func(last entry[[]Restore]) error {
			others := slices.DeleteFunc(last.contents, func(other Restore) bool { return other.ClusterID == restore.ClusterID })
			return last.appendNext(s, append(others[max(0, len(others)+1-maxRestoreCount):], restore))
		})
	})
}

// ReadRestores returns the arguments of the last calls of RecordRestore, oldest first.
func (s Store) ReadRestores(ctx context.Context) (restores []Restore, err error) {
	err = s.runSession(ctx, func(s session) error {
		last, err := readLastEntry[[]Restore](s, restoresName)
		restores = last.contents
		return err
	})
	return restores, err
}
