package multiraft

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
)

func TestAdmittedWritesOfAPipelineFitInTheProposalQueue(t *testing.T) {
	const writeBytes = 256 << 10
	c := &testCluster{t: t, directory: t.TempDir(), nodes: map[base.NodeID]testNode{}, pacer: pace.New(pace.Options{})}
	core, client := c.startNode(1).core, c.pacer.GetAdmission().NewClient()
	write := pace.Write{Cost: pace.ComputeWriteCost(1, writeBytes), ByteCount: writeBytes, IsPlain: true}
	write.AddShard(testGroup.Shard(), 0)
	var admittedBytes int64
	for ; client.TryAdmit(new(pace.Permit), &write); admittedBytes += writeBytes {
		if admittedBytes >= core.getMaxUncommittedBytes()/2 {
			t.Fatalf("a write is admitted behind %d bytes, which fill the share of a group in QueueBytes = %d", admittedBytes, core.QueueBytes)
		}
	}
	if admittedBytes == 0 {
		t.Error("no write was admitted")
	}
}
