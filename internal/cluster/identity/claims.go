package identity

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

const (
	// claimsName is the file of storedClaims.
	claimsName = "claims"
	// startNumberName is the file in which release 0.2.1 keeps the number of the node's last start.
	startNumberName = "start-number"
)

// storedClaims is what a node remembers about its own starts and those of its peers.
type storedClaims struct {
	// ClusterID makes a fork begin without claims.
	ClusterID string        `json:"cluster_id"`
	Own       witness.Claim `json:"own"`
	IsPending bool          `json:"is_pending,omitempty"`
	// BehindSequence is the end of a log that was found to be behind the records, or 0.
	BehindSequence uint64 `json:"behind_sequence,omitempty"`
	// AbandonedSequence is the highest sequence in the records that an operator has given up.
	AbandonedSequence uint64 `json:"abandoned_sequence,omitempty"`
	// CopiedSequence is the highest one that the later copies of other disks may have seen.
	CopiedSequence uint64 `json:"copied_sequence,omitempty"`
	// SeenWhenCopied holds the sequences that the log had seen of other nodes when it became a declared copy.
	SeenWhenCopied map[base.NodeID]uint64 `json:"seen_when_copied,omitempty"`
	// RequiredEntries holds the entries that the later copy of each node has committed, until the local replicas have them.
	RequiredEntries map[base.NodeID][]rollback.EntryID `json:"required_entries,omitempty"`
	// NeedsIncarnation is set from the acceptance of a disk that is behind until its cluster has held the incarnation.
	NeedsIncarnation bool                          `json:"needs_incarnation,omitempty"`
	Peers            map[base.NodeID]witness.Claim `json:"peers,omitempty"`
}

// claimStore keeps storedClaims in the data directory. It is safe for concurrent use.
type claimStore struct {
	directory *datadir.Directory
	// mutex serializes updateClaims. Readers do not wait for a stalled disk.
	mutex  sync.Mutex
	stored atomic.Pointer[storedClaims]
}

// loadClaims must precede all other calls. A damaged file counts as an empty one.
func (s *claimStore) loadClaims(clusterID string) (isDamaged bool, err error) {
	var stored storedClaims
	data, err := s.directory.ReadFile(claimsName)
	isDamaged = errors.Is(err, base.ErrCorrupt)
	switch {
	case isDamaged, errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return false, err
	default:
		if err := json.Unmarshal(data, &stored); err != nil {
			return false, err
		}
	}
	if stored.ClusterID != clusterID {
		stored = storedClaims{ClusterID: clusterID}
	}
	data, err = s.directory.ReadFile(startNumberName)
	if number, _ := strconv.ParseUint(string(data), 10, 64); number > stored.Own.Number {
		stored.Own, stored.IsPending = witness.Claim{Number: number}, false
	}
	s.stored.Store(&stored)
	return isDamaged || stored.Own.Number == 0 && errors.Is(err, base.ErrCorrupt), nil
}

func (s *claimStore) getClaims() storedClaims { return *s.stored.Load() }

// updateClaims durably applies update, which reports whether it has changed its argument.
func (s *claimStore) updateClaims(update func(*storedClaims) bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := s.getClaims()
	if !update(&next) {
		return nil
	}
	data, _ := json.Marshal(next) // It holds only strings and numbers.
	if err := s.directory.WriteFile(claimsName, data); err != nil {
		return err
	}
	s.stored.Store(&next)
	return nil
}

// storeOwnClaim stores a pending claim. With mayRollBack, release 0.2.1 continues from its number.
func (s *claimStore) storeOwnClaim(claim witness.Claim, mayRollBack bool) error {
	err := s.updateClaims(func(claims *storedClaims) bool {
		claims.Own, claims.IsPending = claim, true
		return true
	})
	if err != nil || !mayRollBack {
		return err
	}
	return s.directory.WriteFile(startNumberName, strconv.AppendUint(nil, claim.Number, 10))
}

func (s *claimStore) markAsBehind(sequence uint64) error {
	return s.updateClaims(func(claims *storedClaims) bool {
		isChanged := claims.BehindSequence != sequence
		claims.BehindSequence = sequence
		return isChanged
	})
}

func (s *claimStore) markAsAdmitted(abandonedSequence uint64, wasBehind bool) error {
	return s.updateClaims(func(claims *storedClaims) bool {
		claims.IsPending, claims.BehindSequence, claims.AbandonedSequence = false, 0, abandonedSequence
		claims.NeedsIncarnation = claims.NeedsIncarnation || wasBehind
		return true
	})
}

func (s *claimStore) markAsOwner() error {
	if !s.getClaims().NeedsIncarnation {
		return nil
	}
	return s.updateClaims(func(claims *storedClaims) bool {
		claims.NeedsIncarnation = false
		return true
	})
}

// acceptPeerClaim returns the last claim of peer that this node has durably accepted, which is claim unless that has lost.
func (s *claimStore) acceptPeerClaim(peer base.NodeID, claim witness.Claim) (witness.Claim, error) {
	err := s.updateClaims(func(claims *storedClaims) bool {
		if claims.Peers[peer].Number >= claim.Number {
			return false
		}
		peers := make(map[base.NodeID]witness.Claim, len(claims.Peers)+1)
		maps.Copy(peers, claims.Peers)
		peers[peer], claims.Peers = claim, peers
		return true
	})
	return s.getClaims().Peers[peer], err
}
