package record

import (
	"cmp"
	"math"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// testCut has one shard for each slot.
type testCut struct {
	testkit.MapStore
	states map[base.Slot]*ShardState
}

func (c testCut) GetShardState(slot base.Slot) (*ShardState, error) {
	return cmp.Or(c.states[slot], &ShardState{}), nil
}

func TestStagedAttemptIsCommittedByAllOfItsGrants(t *testing.T) {
	const noVote = VoteRefused + 1
	id := []byte("t")
	homeSlot := base.ComputeSlot(id)
	for _, test := range []struct {
		outcome              Outcome
		otherVote            VoteState
		isSalvaged, expected bool
	}{
		{OutcomeStaged, VotePending, false, true},
		{OutcomeStaged, VoteCommitted, false, true},
		{OutcomeStaged, VoteFailed, false, false},
		{OutcomeStaged, noVote, false, false},
		{OutcomeCommitted, noVote, false, true},
		{OutcomeFailed, VotePending, false, false},
		{0, VotePending, false, false},
		{0, noVote, true, true},
		{0, VoteRefused, true, false},
		{0, VoteFailed, true, false},
		{OutcomeFailed, noVote, true, false},
		{OutcomeStaged, noVote, true, true},
		{OutcomeStaged, VoteRefused, true, false},
	} {
		home, own, other := &ShardState{IsSalvaged: test.isSalvaged}, &ShardState{}, &ShardState{IsSalvaged: test.isSalvaged}
		home.Header.Buckets = Buckets{OpenBucket: 9, ClosedBuckets: []ClosedBucket{{Bucket: 7}}}
		cut := testCut{testkit.MapStore{}, map[base.Slot]*ShardState{homeSlot: home, 1: own, 2: other}}
		intent := Intent{ID: id, Attempt: exampleAttempt, Coordinator: 1, Participant: Participant{Slot: 1}}
		_ = own.AddRecord(KindIntent, AppendIntent(nil, &intent))
		if test.otherVote != noVote {
			_ = other.AddRecord(KindIntent, AppendIntent(nil, &Intent{ID: id, Attempt: exampleAttempt, Coordinator: 1, State: test.otherVote}))
		}
		transaction := Transaction{Outcome: test.outcome, Attempt: exampleAttempt}
		if test.outcome == OutcomeStaged {
			transaction.Participants = []Participant{{Slot: 1}, {Slot: 2}}
			resolved, err := ResolveTransaction(cut, homeSlot, AppendTransaction(nil, &transaction))
			if final, _ := DecodeTransaction(resolved); err != nil || (final.Outcome == OutcomeCommitted) != test.expected || (resolved != nil) != test.expected {
				t.Errorf("%+v: restored record = %+v, %v", test, final, err)
			}
		}
		if test.outcome != 0 {
			cut.Set(Bucket(7).AppendKey(nil, homeSlot, id), AppendTransaction(nil, &transaction))
		}
		if actual, err := IsIntentCommitted(cut, &intent); actual != test.expected || err != nil {
			t.Errorf("%+v: IsIntentCommitted = %t, %v", test, actual, err)
		}
	}
}

// Stored cuts without counted attempts must keep their contents.
func TestCutExpiresAKeyIfAllItsIntentsAreCountedAndCommitted(t *testing.T) {
	type holder struct {
		sequence    uint64
		isCommitted bool
	}
	key := []byte("k")
	for name, test := range map[string]struct {
		holders  []holder
		expected bool
	}{
		"committed":        {[]holder{{CountedFlag, true}}, true},
		"undecided":        {[]holder{{CountedFlag, false}}, false},
		"not counted":      {[]holder{{1, true}}, false},
		"one is undecided": {[]holder{{CountedFlag, false}, {CountedFlag + 1, true}}, false},
	} {
		clocks := KeyClocks{}
		for _, held := range test.holders {
			intent := Intent{Attempt: Attempt{Sequence: held.sequence}, ClockMillis: 100, Effects: []Effect{{Kind: EffectIncrement, Key: key}}}
			clocks.AddIntent(&intent, held.isCommitted)
		}
		for expiresAtMillis, expected := range map[int64]bool{100: true, 2000: test.expected, 2001: false} {
			if actual := clocks.IsExpired(key, Value{ExpiresAtMillis: expiresAtMillis}, 2000); actual != expected {
				t.Errorf("%s: IsExpired = %t for the expiry time %d, expected %t", name, actual, expiresAtMillis, expected)
			}
		}
	}
}

func TestSalvageCopyCommitsOnlyTheLastAttemptOfAnIDThatItsHomeLacks(t *testing.T) {
	id, own := []byte("t"), &ShardState{IsSalvaged: true, Header: Header{IsFenced: true}}
	cut := testCut{testkit.MapStore{}, map[base.Slot]*ShardState{base.ComputeSlot(id): {IsSalvaged: true}, 0: own}}
	intents := []Intent{{ID: id, Attempt: Attempt{1, 1, 1}, Coordinator: 1}, {ID: id, Attempt: Attempt{1, 1, 2}, Coordinator: 1}}
	for _, intent := range intents {
		_ = own.AddRecord(KindIntent, AppendIntent(nil, &intent))
	}
	for index, expected := range []bool{false, true} {
		if actual, err := IsIntentCommitted(cut, &intents[index]); actual != expected || err != nil {
			t.Errorf("attempt %d: IsIntentCommitted = %t, %v, expected %t", index+1, actual, err, expected)
		}
	}
}

func TestSalvageCopyAbortsAnIntentWhoseShardAndHomeAreIncomplete(t *testing.T) {
	id, own := []byte("t"), &ShardState{IsSalvaged: true}
	cut := testCut{testkit.MapStore{}, map[base.Slot]*ShardState{base.ComputeSlot(id): {IsSalvaged: true}, 0: own}}
	intent := Intent{ID: id, Attempt: exampleAttempt, Coordinator: 1}
	_ = own.AddRecord(KindIntent, AppendIntent(nil, &intent))
	if isCommitted, err := IsIntentCommitted(cut, &intent); isCommitted || err != nil {
		t.Errorf("IsIntentCommitted = %t, %v, expected false", isCommitted, err)
	}
}

func TestRestoredHeaderKeepsTheBucketsOfAllSources(t *testing.T) {
	source := Header{Buckets: Buckets{OpenBucket: 9, ClosedBuckets: []ClosedBucket{{Bucket: 7, ClosedMillis: 500}}}}
	var restored Header
	restored.AddRestoreSource(source)
	restored.AddRestoreSource(Header{Buckets: Buckets{OpenBucket: 8}})
	for _, bucket := range []Bucket{0, 7, 8, 9} {
		key := bucket.AppendKey(nil, base.ComputeSlot([]byte("t")), []byte("t"))
		if data, _, _ := restored.FindTransaction(testkit.MapStore{string(key): {1}}, nil, []byte("t")); data == nil || source.IsOmitted(key) != (bucket < 7) {
			t.Errorf("bucket %d: found = %t and omitted by its source = %t", bucket, data != nil, source.IsOmitted(key))
		}
	}
	if closedMillis := restored.ClosedBuckets[1].ClosedMillis; closedMillis != 0 {
		t.Errorf("a restored bucket was closed at %d, expected 0", closedMillis)
	}
}

func TestEncodingsOfVersion2AreStable(t *testing.T) {
	header := Header{Buckets: Buckets{OpenBucket: 9, OpenedMillis: 4, IsOpenBucketEmpty: true, ClosedBuckets: []ClosedBucket{{Bucket: 7, ClosedMillis: 4}}}, EvidenceStartSequence: 5, EvidenceStartMillis: 6}
	checkEncoding(t, header, AppendHeader(nil, header), "020400000000000000050c0908010708", DecodeHeader)
	intent := Intent{ID: []byte("t"), Attempt: exampleAttempt, Coordinator: 6, ClockMillis: 7, Effects: []Effect{{Kind: EffectIncrement, Key: []byte("b"), Debit: -2, Minimum: 3, Maximum: math.MaxInt64}}}
	checkEncoding(t, intent, AppendIntent(nil, &intent), "020174010203000000060e010401620003010600", DecodeIntent)
	staged := Transaction{Outcome: OutcomeStaged, Attempt: exampleAttempt, Coordinator: 6, Participants: []Participant{{Slot: 4}}}
	checkEncoding(t, staged, AppendTransaction(nil, &staged), "0204010203100000000000000000000000000000000006010400", DecodeTransaction)
}
