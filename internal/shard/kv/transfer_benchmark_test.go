package kv

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// The shape of the ledger workload on one of three nodes.
const (
	ledgerShardCount, ledgerAccountCount, ledgerWorkerCount = 90, 10_000, 4
	// A transfer is committed and released this many rounds after its votes.
	commitRoundCount, releaseRoundCount = 3, 8
	// A bucket of ids is closed after this many transfers, and four closed ones are kept.
	bucketTransferCount = 50_000
)

// ledgerRound has the commands of one entry for each shard.
type ledgerRound [ledgerShardCount][][]byte

func (r *ledgerRound) addAction(slot base.Slot, action Action) {
	commands := &r[base.FindShard(slot, ledgerShardCount)-1]
	if len(*commands) == 0 {
		*commands = [][]byte{nil}
	}
	(*commands)[0] = SetNewestCommandVersion(AppendAction((*commands)[0], &action), base.MaxClusterVersion)
	SetActionsTime((*commands)[0], 1_800_000_000_000)
}

// addTransfer adds the actions of one transfer to rounds. Half of all transfers use account 0.
func addTransfer(rounds []ledgerRound, random *rand.Rand, number int) {
	accounts := []int{1 + int(random.Float64()*random.Float64()*ledgerAccountCount), random.IntN(2) * random.IntN(ledgerAccountCount)}
	payer, payee := fmt.Sprint("account:bench:", accounts[number%2]), fmt.Sprint("account:bench:", accounts[1-number%2])
	id := fmt.Append(nil, "transfer:bench:", number)
	key := AttemptKey{Sequence: record.CountedFlag + 1<<50 + uint64(number), Term: 1, Slot: base.ComputeSlot(id)}
	key.Coordinator = base.NodeID(1 + base.FindShard(key.Slot, ledgerShardCount)%3)
	var participants []record.Participant
	operations := map[base.Slot][]byte{}
	for position, operation := range parseOperations(fmt.Sprintf("IFGE %s -1000000000 INCRBY %[1]s -50 SET journal:bench:%d 50-from-1234-to-5678 INCRBY %s 50", payer, number, payee)) {
		slot, _ := base.GetSlotRange(base.FindShard(base.ComputeSlot(operation.Key), ledgerShardCount), ledgerShardCount)
		if operations[slot] == nil {
			participants = append(participants, record.Participant{Slot: slot})
		}
		operations[slot] = AppendTransactionOperation(operations[slot], &operation, position)
	}
	set := record.WriteSet{IsWhole: true, TimeMicros: 1_800_000_000_000_000 + int64(number)}
	for _, participant := range participants {
		writes := AppendWithoutRepeatedKeys(nil, operations[participant.Slot])
		operations[participant.Slot] = writes
		set.Parts = append(set.Parts, record.WriteSetPart{Shard: base.FindShard(participant.Slot, ledgerShardCount), Writes: writes})
	}
	writeSet := record.AppendWriteSet(nil, &set)
	rounds[0].addAction(key.Slot, Action{Kind: ActionStage, Key: key, ID: id, Participants: participants})
	for _, participant := range participants {
		rounds[0].addAction(participant.Slot, Action{Kind: ActionPrepare, Key: key, ID: id, Operations: operations[participant.Slot], WriteSet: writeSet})
		rounds[commitRoundCount].addAction(participant.Slot, Action{Kind: ActionCommit, Key: key})
		rounds[releaseRoundCount].addAction(participant.Slot, Action{Kind: ActionRelease, Key: key})
	}
	rounds[commitRoundCount+1].addAction(key.Slot, Action{Kind: ActionFinalize, Key: key, ID: id, Outcome: record.OutcomeCommitted, Participants: participants})
}

func buildLedgerRounds(transferCount, roundTransferCount int) []ledgerRound {
	rounds, random := make([]ledgerRound, transferCount/roundTransferCount+releaseRoundCount+1), rand.New(rand.NewPCG(1, 1))
	for number := range transferCount {
		addTransfer(rounds[number/roundTransferCount:], random, number)
	}
	for bucket := int64(1); bucket*bucketTransferCount < int64(transferCount); bucket++ {
		round := &rounds[int(bucket)*bucketTransferCount/roundTransferCount]
		for index := range round {
			advance := Advance{EndMillis: bucket - 1, NextIntervalMillis: 1, NextBucket: record.Bucket(bucket)}
			round[index] = append(round[index], advance.Encode(), Retirement{ClosedByMillis: bucket - 5}.Encode())
		}
	}
	return rounds
}

// ledgerNode has a replica of every shard, and leads a third of them.
type ledgerNode struct {
	engine   *storage.Engine
	machines []*Machine
	groups   []*storage.Group
	index    uint64
}

func newLedgerNode(b testing.TB) *ledgerNode {
	engine, err := storage.Open(b.TempDir(), storage.Options{MemoryBytes: 2 << 30, GetExpiry: record.GetExpiry})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = engine.Close() })
	node := &ledgerNode{engine: engine}
	for shard := range base.ShardID(ledgerShardCount) {
		group, _ := engine.OpenGroup(base.NewGroupID(1, shard+1))
		machine, _ := OpenMachine(base.NewGroupID(1, shard+1), ledgerShardCount, testkit.MapStore{})
		node.machines, node.groups = append(node.machines, machine), append(node.groups, group)
	}
	return node
}

func (n *ledgerNode) applyEntry(shardIndex int, commands [][]byte) error {
	if len(commands) == 0 {
		return nil
	}
	batch, machine := n.groups[shardIndex].NewBatch(), n.machines[shardIndex]
	for _, data := range commands {
		if _, err := machine.Apply(batch, multiraft.Command{Data: data, Index: n.index, Term: 1, NeedsReply: shardIndex%3 == 0}); err != nil {
			return err
		}
	}
	defer machine.Publish()
	return batch.Commit(storage.Applied{Index: n.index, Term: 1})
}

// applyRounds moves each shard between cores if workerCount is above 1, as the apply pool does.
func (n *ledgerNode) applyRounds(b testing.TB, rounds []ledgerRound, workerCount int) {
	for roundIndex := range rounds {
		n.index++
		var workers errgroup.Group
		var takenCount atomic.Int64
		applyEntries := func() (err error) {
			for index := takenCount.Add(1) - 1; index < ledgerShardCount && err == nil; index = takenCount.Add(1) - 1 {
				err = n.applyEntry(int(index), rounds[roundIndex][index])
			}
			return err
		}
		for range workerCount - 1 {
			workers.Go(applyEntries)
		}
		if err := errors.Join(applyEntries(), workers.Wait()); err != nil {
			b.Fatal(err)
		}
	}
}

func measureCPUTime(run func()) time.Duration {
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	run()
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}

// BenchmarkApplyTransfers reports the CPU time that one replica spends on a transfer, with five buckets
// of ids in sstables. Run it with -benchtime 200000x.
func BenchmarkApplyTransfers(b *testing.B) {
	for _, roundTransferCount := range []int{1000, 50, 5} {
		b.Run(fmt.Sprint(roundTransferCount, " a round"), func(b *testing.B) {
			warmupCount := min(b.N, 4*bucketTransferCount)
			node, rounds := newLedgerNode(b), buildLedgerRounds(warmupCount+b.N, roundTransferCount)
			flush := func() {
				if err := node.engine.Flush(); err != nil {
					b.Fatal(err)
				}
			}
			for warmup := range slices.Chunk(rounds[:warmupCount/roundTransferCount], 2*bucketTransferCount/roundTransferCount) {
				node.applyRounds(b, warmup, ledgerWorkerCount)
				flush()
			}
			runtime.GC()
			b.ReportAllocs()
			b.ResetTimer()
			applyTime := measureCPUTime(func() { node.applyRounds(b, rounds[warmupCount/roundTransferCount:], ledgerWorkerCount) })
			b.StopTimer()
			b.ReportMetric(float64(applyTime)/float64(b.N), "apply-cpu-ns/op")
			b.ReportMetric(float64(measureCPUTime(flush))/float64(b.N), "flush-cpu-ns/op")
			for _, machine := range node.machines {
				if _, count := NewReplica(machine, nil).ListPending(AllPending); count > 0 {
					b.Fatalf("%s has %d votes left", machine.group, count)
				}
			}
		})
	}
}
