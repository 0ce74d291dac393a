package barrier

import (
	"reflect"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// legacyMessage has every field of version 3.
var legacyMessage = Message{
	Kind: KindProgress, Attempt: AttemptID{Term: 1, Number: 2, Coordinator: 3, IsLegacy: true}, Round: 4, Generation: 5, HoldTimeout: 6, Time: 25,
	Assignments: []Assignment{{Node: 7, Incarnation: 8, Leaderships: []Leadership{{Shard: 9, Term: 10}}, PieceCount: 11}},
	Origin:      12, Incarnation: 13, Leaderships: []Leadership{{Shard: 14, Term: 15}},
	Slowest: Measurement{Node: 16, Duration: 17}, LongestHold: Measurement{Node: 18, Duration: 19},
	Failure: Failure{Node: 20, Cause: CauseStorage, Detail: "detail"},
	Pieces:  []Piece{{Shard: 21, Term: 22, Descriptor: []byte("descriptor")}}, FirstPieceIndex: 23, Progress: Progress{24, 99}, ExportPlan: []byte("plan"), IsFinished: true,
}

func newFullMessage() Message {
	message := legacyMessage
	message.Attempt.IsLegacy, message.Attempt.Checksum, message.Sum, message.Leaders = false, ChecksumOnly, new(^record.Checksum(0)), []base.NodeID{400, 400, 1}
	message.Window, message.HoldDelay, message.HoldAllowance, message.NeedsOwnConfirmation, message.IsTimeout = Window{1, 2, 3, 4}, 5, 6, true, true
	message.Assignments, message.LogSequences = []Assignment{{Node: 7, ClockOffset: ClockOffset{Duration: -8, IsKnown: true}}}, LogSequences{1: 2, 3: 4}
	message.Leaderships = []Leadership{{Shard: 1, Term: 2, Membership: Membership{VoterSets: [2][]base.ReplicaID{{base.NewReplicaID(3, 4)}, {5, 6}}, HighestReplica: 7}}}
	return message
}

func TestMessageRoundTrip(t *testing.T) {
	full, withChecksum := newFullMessage(), legacyMessage
	withChecksum.Attempt.Checksum, withChecksum.Sum, withChecksum.Leaders = full.Attempt.Checksum, full.Sum, full.Leaders
	for _, message := range []Message{legacyMessage, withChecksum, full, {Kind: KindBatch, Responses: []Message{full, full}}} {
		encoded := message.Encode()
		if decoded, err := DecodeMessage(encoded); err != nil || !reflect.DeepEqual(decoded, message) {
			t.Fatalf("decoded = %+v, %v, expected %+v", decoded, err, message)
		}
		for length := range encoded {
			if _, err := DecodeMessage(encoded[:length]); err == nil && length != len(legacyMessage.Encode()) {
				t.Errorf("the first %d of %d bytes decode without an error", length, len(encoded))
			}
		}
	}
}

func FuzzDecodeTags(f *testing.F) {
	tag := Tag{Attempt: AttemptID{Term: 1, Number: 2, Coordinator: 3, Checksum: ChecksumOnly}, Generation: 4, State: TagAborted, Window: Window{5, 6, 7, 8}, FailedNode: 9}
	if tags, err := DecodeTags(tag.AppendTo(tag.AppendTo(nil))); err != nil || !reflect.DeepEqual(tags, []Tag{tag, tag}) {
		f.Fatalf("decoded = %+v, %v, expected twice %+v", tags, err, tag)
	}
	f.Add(tag.AppendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		tags, err := DecodeTags(data)
		if err != nil {
			return
		}
		server := newTestCluster(t, 1).getServer(1)
		for _, tag := range tags {
			server.handle(func(now time.Duration) []Action { return server.node.ReceiveTag(now, tag) })
		}
	})
}

// FuzzDecodeMessage also passes what it decodes to both state machines, which must not panic.
func FuzzDecodeMessage(f *testing.F) {
	for kind := KindPrepare; kind <= KindRefusal; kind++ {
		for _, message := range []Message{legacyMessage, newFullMessage()} {
			message.Kind = kind
			f.Add(message.Encode())
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := DecodeMessage(data)
		if err != nil {
			return
		}
		if again, err := DecodeMessage(message.Encode()); err != nil || !reflect.DeepEqual(again, message) {
			t.Fatalf("second decoding = %+v, %v, expected %+v", again, err, message)
		}
		for step := range 16 {
			c := newTestCluster(t, 3)
			c.plan.Attempt.IsLegacy = message.Attempt.IsLegacy
			c.startAttempt()
			c.runFor(time.Duration(step) * linkDelay)
			message.Attempt = c.plan.Attempt
			c.coordinator.Receive(c.now, message)
			c.getServer(2).node.Receive(c.now, 1, message)
		}
	})
}
