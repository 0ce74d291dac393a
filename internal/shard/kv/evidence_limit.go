package kv

import "github.com/lirawell/stillpoint/internal/storage"

// evidenceDiskDivisor bounds the evidence of all replicas of a node to a part of its free disk space.
const evidenceDiskDivisor = 8

// EvidenceLimit is what the free disk space of a node allows each of its replicas. The zero value is no limit.
type EvidenceLimit struct {
	// ShareBytes is the size beyond which a replica's oldest evidence is retired early.
	ShareBytes int64
	// OmitsWrites means that retirement does not keep up, or waits for an unavailable shard. A replica
	// above ShareBytes then stores write sets without their writes.
	OmitsWrites bool
}

// ComputeEvidenceLimit does no I/O.
func (s *Service) ComputeEvidenceLimit() EvidenceLimit {
	shards, space, usedBytes := s.listShards(), s.config.Engine.GetDiskSpace(), int64(0)
	for _, local := range shards {
		usedBytes += local.GetEvidenceBytes()
	}
	limitBytes := max(space.GetUsableBytes(storage.UseLiveData)+space.CheckpointBytes, 0) / evidenceDiskDivisor
	if space.TotalBytes == 0 || usedBytes <= limitBytes {
		return EvidenceLimit{}
	}
	return EvidenceLimit{ShareBytes: max(limitBytes/int64(len(shards)), MinEvidenceBytes), OmitsWrites: usedBytes > 2*limitBytes}
}
