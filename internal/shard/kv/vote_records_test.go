package kv

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// encodeRandomActions returns a command whose attempts have the numbers from firstNumber to firstNumber+99.
func encodeRandomActions(random *rand.Rand, firstNumber int) (command []byte) {
	kinds := []ActionKind{ActionStage, ActionFinalize, ActionPrepare, ActionPrepare, ActionPrepare, ActionWrite, ActionCommit, ActionCommit, ActionAbort, ActionRelease}
	for range 1 + random.IntN(1+random.IntN(300)) {
		number, kind := firstNumber+random.IntN(100), kinds[random.IntN(len(kinds))]
		if kind == ActionRelease {
			number = max(number-100, 0)
		}
		operations := []string{
			fmt.Sprintf("INCRBY counter%d 7", number%7), fmt.Sprintf("IFGE counter%d 9 INCRBY counter%[1]d -9", number%7),
			fmt.Sprintf("SET key%d %s", number, strings.Repeat("v", 1+number*37%(2*maxPagedVoteBytes))),
		}
		action := newTestAction(number, kind, operations[number%len(operations)])
		action.Outcome, action.Digest[0] = record.OutcomeAborted+record.Outcome(random.IntN(3)), byte(number)
		action.Key.Sequence |= record.CountedFlag
		command = AppendAction(command, action)
	}
	SetActionsTime(command, 1)
	return command
}

// splitVotes returns the encoded votes of the leader in the order of their sequences, and its other records.
func (p *replicaPair) splitVotes() (encodedVotes []string, otherRecords testkit.MapStore) {
	var votes []record.Intent
	if err := record.VisitVotes(p.records, 0, func(vote record.Intent) { votes = append(votes, vote) }); err != nil {
		p.t.Fatal(err)
	}
	slices.SortFunc(votes, func(left, right record.Intent) int {
		return cmp.Compare(left.Participant.Sequence, right.Participant.Sequence)
	})
	for _, vote := range votes {
		encodedVotes = append(encodedVotes, string(record.AppendIntent(nil, &vote)))
	}
	otherRecords = testkit.MapStore{}
	for key, data := range p.records {
		if kind := record.Kind(key[2]); !kind.HasVotes() && kind != record.KindWaiter {
			otherRecords[key] = data
		}
	}
	return encodedVotes, otherRecords
}

// The follower of each pair restarts before every command, so it also shows that no cache of the leader changes a record.
func TestVotesInPagesEqualVotesInTheirOwnRecords(t *testing.T) {
	for seed := range uint64(10) {
		paged, unpaged, random := newReplicaPair(t), newReplicaPair(t), rand.New(rand.NewPCG(seed, 0))
		unpaged.commandVersion = commandVersion3
		for step := range 60 {
			command := encodeRandomActions(random, 10*step)
			if actual, expected := paged.apply(command), unpaged.apply(command); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("seed %d, step %d: result = %v, expected %v", seed, step, actual, expected)
			}
			votes, records := paged.splitVotes()
			expectedVotes, expectedRecords := unpaged.splitVotes()
			if !slices.Equal(votes, expectedVotes) || !reflect.DeepEqual(records, expectedRecords) {
				t.Fatalf("seed %d, step %d: %d votes and %d other records differ from the expected %d and %d", seed, step, len(votes), len(records), len(expectedVotes), len(expectedRecords))
			}
		}
	}
}

func TestPageIsDeletedWithItsLastVote(t *testing.T) {
	p := newReplicaPair(t)
	var command []byte
	for number := range 2*record.MaxPageVoteCount + 1 {
		command = AppendAction(command, newTestAction(number, ActionWrite, "INCRBY a 1"))
	}
	SetActionsTime(command, 1)
	p.apply(command)
	recordCount := 0
	_ = record.ScanVoteRecords(p.records, 0, func(record.Kind, []byte) error { recordCount++; return nil })
	if recordCount != 3 {
		t.Errorf("record count = %d, expected 3 pages", recordCount)
	}
	settled, _ := p.replica.ListPending(AllPending)
	for number := range settled {
		if !p.replica.LoadID(&settled[number]) || !bytes.Equal(settled[number].ID, formatTestID(number)) {
			t.Errorf("id of vote %d = %q, expected %q", number, settled[number].ID, formatTestID(number))
		}
	}
	p.expectNothingPending()
}

func TestOnlyCommandsOfVersion4AreCompressed(t *testing.T) {
	command := encodeTestAction(1, ActionPrepare, "SET a "+strings.Repeat("v", 1000))
	if logged := CompressCommand(new([]byte), SetNewestCommandVersion(command, base.MinClusterVersion)); !bytes.Equal(logged, command) || logged[0] != commandVersion3 {
		t.Errorf("logged command = %q, expected one that release 0.2.1 reads", logged)
	}
	logged := CompressCommand(new([]byte), SetNewestCommandVersion(command, base.MaxClusterVersion))
	if len(logged) > len(command)/4 || !mayVoteOn(logged, getTestAttempt(1)) || mayVoteOn(logged, getTestAttempt(2)) {
		t.Errorf("logged command = %q, expected a short one with only attempt 1", logged)
	}
	p := newReplicaPair(t)
	if _, err := p.leader.Apply(p.records, multiraft.Command{Data: logged[:len(logged)-1], Index: 1}); !errors.Is(err, base.ErrCorrupt) {
		t.Errorf("truncated command: error = %v, expected ErrCorrupt", err)
	}
}
