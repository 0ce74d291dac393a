package witness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
)

const (
	noticeName         = "notice"
	listedNoticePrefix = "notices/"
)

// Notice holds what `shard recover` must know of a cluster's topology. It is no part of the sequence, because it must
// also reach a repository that the cluster has left. It is not signed, so a reader may only refuse something because of it.
type Notice struct {
	// ClusterID is the id of a series.
	ClusterID       string `json:"cluster_id"`
	TopologyVersion uint64 `json:"topology_version"`
	// Repository is the location of the cluster's repository.
	Repository string `json:"repository"`
	// StoredIn is the nodes' name for the repository that holds the notice. It differs from Repository only after a move.
	// Releases up to 0.3.0 leave it empty.
	StoredIn string `json:"stored_in,omitempty"`
	// WritePause is the document that pauses writes, if they are paused.
	WritePause string `json:"write_pause,omitempty"`
}

// getListedName returns the name in release 0.2.1, which sorts before those of all lower versions.
func (n Notice) getListedName() string {
	return fmt.Sprintf("%s%s/%020d", listedNoticePrefix, n.ClusterID, math.MaxUint64-n.TopologyVersion)
}

// WriteNotice stores notice for its series, unless that has one of the same or a higher version.
func (s Store) WriteNotice(ctx context.Context, notice Notice) error {
	s.clusterID = notice.ClusterID
	return s.runSession(ctx, func(s session) error {
		err := updateRegister(s, noticeName, func(last entry[Notice]) error {
			if last.contents.TopologyVersion >= notice.TopologyVersion {
				return nil
			}
			return last.appendNext(s, notice)
		})
		if err != nil || !s.writesListedValues {
			return err
		}
		ctx, err := s.requireMarker()
		if err != nil {
			return err
		}
		return s.createIfAbsent(ctx, notice.getListedName(), encodeEnvelope(noticeKind, notice))
	})
}

// ReadNotice returns the newest notice of series, or the zero Notice. A new series has no object yet, so the caller
// must know that the repository is mounted.
func (s Store) ReadNotice(ctx context.Context, series string) (notice Notice, err error) {
	s.clusterID = series
	err = s.runSession(ctx, func(s session) error {
		last, err := readLastEntry[Notice](s, noticeName)
		if err := cmp.Or(err, last.damage); err != nil && !errors.Is(err, ErrNotMounted) {
			return err
		}
		notice = last.contents
		knownName := Notice{ClusterID: series, TopologyVersion: notice.TopologyVersion}.getListedName()
		name, err := s.driver.FindFirst(s.ctx, listedNoticePrefix+series+"/", func(name string) bool { return len(name) == len(knownName) })
		if err != nil || name == "" || name >= knownName {
			return err
		}
		data, err := s.readObject(name)
		if err != nil {
			return err
		}
		notice = Notice{}
		return decodeEnvelope(data, noticeKind, &notice)
	})
	return notice, err
}
