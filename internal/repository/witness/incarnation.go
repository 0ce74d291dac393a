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
)

// Incarnation is a claim of a cluster's coordinator. Only the cluster with the newest one may change its backups.
type Incarnation struct {
	Claim
	// HolderID is random, and the same in all claims of one term.
	HolderID    string      `json:"holder_id"`
	Coordinator base.NodeID `json:"coordinator"`
	// Timeline is that of the coordinator. Releases up to 0.3.1 leave it empty.
	Timeline string `json:"timeline,omitempty"`
	// RecoveryTerm rises each time that `shard recover` re-forms the system group.
	RecoveryTerm uint64 `json:"recovery_term,omitempty"`
	// The cluster used this repository at Time, by the clock of the system group, and in TopologyVersion. Releases up to 0.3.0 leave both zero.
	Time            time.Time `json:"time,omitzero"`
	TopologyVersion uint64    `json:"topology_version,omitempty"`
}

func (s Store) getIncarnationName() string { return fmt.Sprint("incarnation-", s.scope.GetNumber()) }

// ReadIncarnation returns the newest incarnation. It is zero if there is none, or if it is damaged.
func (s Store) ReadIncarnation(ctx context.Context) (Incarnation, error) {
	last, err := s.readIncarnationEntry(ctx)
	return last.contents, err
}

func (s Store) readIncarnationEntry(ctx context.Context) (last entry[Incarnation], err error) {
	err = s.runSession(ctx, func(s session) (err error) {
		last, err = readLastEntry[Incarnation](s, s.getIncarnationName())
		return err
	})
	return last, err
}

// ClaimIncarnation stores claimed if the newest incarnation accepts it, and returns the newest one after that. It is idempotent.
//
// A holder overwrites its entry and then reads the next. Any other claimant appends the next entry and then reads the
// holder's. So of two concurrent claims of one number, at least one returns the other.
func (s Store) ClaimIncarnation(ctx context.Context, claimed Incarnation) (Incarnation, error) {
	var replacedIndex uint64
	err := s.runSession(ctx, func(s session) error {
		return updateRegister(s, s.getIncarnationName(), func(last entry[Incarnation]) error {
			switch {
			case last.contents.Number >= claimed.Number:
				return nil
			case last.contents.HolderID == claimed.HolderID && claimed.Number%versionsPerEntry != 0:
				replacedIndex = last.index
				return last.replaceContents(s, claimed)
			}
			return last.appendNext(s, claimed)
		})
	})
	if err != nil {
		return Incarnation{}, err
	}
	last, err := s.readIncarnationEntry(ctx)
	if err != nil || last.contents.Claim != claimed.Claim || last.index == 1 || last.index == replacedIndex {
		return last.contents, err
	}
	var previous Incarnation
	err = s.runSession(ctx, func(s session) error {
		data, err := s.readEntry(last.register, last.index-1)
		_ = decodeEnvelope(data, entryKind, &previous) // A damaged entry has authorized nobody.
		return err
	})
	if err != nil || !previous.Accepts(claimed.Claim) {
		return previous, err
	}
	return last.contents, nil
}

// ObserveIncarnation reports whether no coordinator claims incarnations. It needs ObservationDuration of successful
// reads for that, unless there is no incarnation or the system group is known to have stopped.
func (s Store) ObserveIncarnation(ctx context.Context) (isQuiet bool, err error) {
	first, err := s.readIncarnationEntry(ctx)
	if err != nil {
		return false, err
	}
	quietClaim := s.client.observedClaim.Load()
	if s.topology != nil {
		quietClaim = s.client.quietClaim.Load()
	}
	wasQuiet := quietClaim != nil && *quietClaim == first.contents.Claim && first.damage == nil
	remaining := ObservationDuration
	if first.index == 0 && !s.client.MayHaveLegacyOriginal() || wasQuiet || s.hasStoppedMajority(ctx) {
		remaining = 0
	}
	isObserved := remaining > 0
	for remaining > 0 {
		startTime := time.Now()
		if err := syncutil.Sleep(ctx, observationReadInterval); err != nil {
			return false, err
		}
		if last, err := s.readIncarnationEntry(ctx); err != nil || last.index != first.index || last.contents.Claim != first.contents.Claim {
			return false, err
		}
		// A repository that delays this read for long may delay the claims of a running coordinator too.
		remaining -= min(time.Since(startTime), 2*observationReadInterval)
	}
	if s.client.quietClaim.Store(&first.contents.Claim); isObserved {
		s.client.observedClaim.Store(&first.contents.Claim)
	}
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
