package witness

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

const (
	// ClaimInterval is the time between two claims of a running coordinator.
	ClaimInterval = 5 * time.Second
	// ObservationDuration is how long the newest incarnation must stay the same to show that its holder has stopped.
	ObservationDuration = ClaimInterval * 5 / 2

	observationReadInterval = 500 * time.Millisecond
	// claimsPerEntry bounds the versions that one object gets in a versioned bucket.
	claimsPerEntry = 1000
)

// Incarnation is a claim of a cluster's coordinator. Only the cluster with the newest one may change its backups.
type Incarnation struct {
	Claim
	// HolderID is random, and the same in all claims of one term.
	HolderID    string      `json:"holder_id"`
	Coordinator base.NodeID `json:"coordinator"`
	// RecoveryTerm rises each time that `shard recover` re-forms the system group.
	RecoveryTerm uint64 `json:"recovery_term,omitempty"`
}

func (s Store) getIncarnationName() string { return fmt.Sprint("incarnation-", s.scope.GetNumber()) }

// ReadIncarnation returns the newest incarnation. It is zero if there is none, or if it is damaged.
func (s Store) ReadIncarnation(ctx context.Context) (newest Incarnation, err error) {
	err = s.runSession(ctx, func(s session) error {
		last, err := readLastEntry[Incarnation](s, s.getIncarnationName())
		newest = last.contents
		return err
	})
	return newest, err
}

// ClaimIncarnation stores claimed if the newest incarnation accepts it, and returns the newest one after that. It is idempotent.
func (s Store) ClaimIncarnation(ctx context.Context, claimed Incarnation) (Incarnation, error) {
	err := s.runSession(ctx, func(s session) error {
		return updateRegister(s, s.getIncarnationName(), func(last entry[Incarnation]) error {
			switch {
			case last.contents.Number >= claimed.Number:
				return nil
			case last.contents.HolderID == claimed.HolderID && claimed.Number%claimsPerEntry != 0:
				return last.replaceContents(s, claimed)
			}
			return last.appendNext(s, claimed)
		})
	})
	if err != nil {
		return Incarnation{}, err
	}
	// Another cluster may have appended an entry before this one was replaced.
	return s.ReadIncarnation(ctx)
}

// ObserveIncarnation reports whether no coordinator claims incarnations. It needs ObservationDuration of successful
// reads for that, unless there is no incarnation or the system group is known to have stopped.
func (s Store) ObserveIncarnation(ctx context.Context) (isQuiet bool, err error) {
	first, err := s.ReadIncarnation(ctx)
	if err != nil {
		return false, err
	}
	quietClaim := s.client.quietClaim.Load()
	wasQuiet := quietClaim != nil && *quietClaim == first.Claim
	remaining := ObservationDuration
	if first.Number == 0 && !s.client.MayHaveLegacyOriginal() || wasQuiet || s.hasStoppedMajority(ctx) {
		remaining = 0
	}
	for remaining > 0 {
		startTime := time.Now()
		if err := syncutil.Sleep(ctx, observationReadInterval); err != nil {
			return false, err
		}
		if newest, err := s.ReadIncarnation(ctx); err != nil || newest.Claim != first.Claim {
			return false, err
		}
		// A repository that delays this read for long may delay the claims of a running coordinator too.
		remaining -= min(time.Since(startTime), 2*observationReadInterval)
	}
	s.client.quietClaim.Store(&first.Claim)
	return true, nil
}

// hasStoppedMajority reports whether the records of most voters of the system group end with a stop.
func (s Store) hasStoppedMajority(ctx context.Context) bool {
	if s.topology == nil {
		return false
	}
	voters := s.topology.GetShard(topology.SystemShard).Replicas
	var stoppedCount atomic.Int32
	var reads sync.WaitGroup
	for _, voter := range voters {
		if node := s.topology.GetNode(voter.Node()); node != nil {
			reads.Go(func() {
				if record, err := s.ReadRecord(ctx, node.Token); err == nil && record.IsStopped {
					stoppedCount.Add(1)
				}
			})
		}
	}
	reads.Wait()
	return 2*int(stoppedCount.Load()) > len(voters)
}
