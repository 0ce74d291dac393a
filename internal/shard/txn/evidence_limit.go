package txn

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

const evidenceLimitInterval = 500 * time.Millisecond

// evidenceLimiter is an Environment with a disk that can fill.
type evidenceLimiter interface {
	ComputeEvidenceLimit() kv.EvidenceLimit
}

// ComputeEvidenceLimit implements evidenceLimiter.
func (e *nodeEnvironment) ComputeEvidenceLimit() kv.EvidenceLimit {
	return e.Store.ComputeEvidenceLimit()
}

// updateEvidenceLimit makes the next pass due if a shard has more evidence than the disks allow.
func (r *reclaimer) updateEvidenceLimit() {
	limiter, hasDisk := r.Environment.(evidenceLimiter)
	if !hasDisk || r.now < r.nextLimitTime {
		return
	}
	r.evidenceLimit, r.nextLimitTime = limiter.ComputeEvidenceLimit(), r.now+evidenceLimitInterval
	if r.check != nil || r.evidenceLimit.ShareBytes == 0 && len(r.reserves) == 0 {
		return
	}
	for _, replica := range r.ListServingReplicas() {
		if r.findDiskExcess(replica) != nil {
			r.nextPassTime = 0
		}
	}
}

// findDiskExcess is kv.Replica.FindExcessEvidence for the disks of the shard. That of a follower can be the fullest.
func (r *reclaimer) findDiskExcess(replica *kv.Replica) *kv.Retirement {
	switch shareBytes := r.evidenceLimit.ShareBytes; {
	case r.reserves[replica.GetGroup()].isDiskFull:
		return replica.FindExcessEvidence(kv.MinEvidenceBytes)
	case shareBytes != 0:
		return replica.FindExcessEvidence(shareBytes)
	default:
		return nil
	}
}

// omitsWrites reports whether kv.EvidenceLimit.OmitsWrites applies to group.
func (n *network) omitsWrites(group base.GroupID) bool {
	if !n.evidenceLimit.OmitsWrites {
		return false
	}
	replica := n.GetReplica(group)
	return replica != nil && replica.GetEvidenceBytes() > n.evidenceLimit.ShareBytes
}
