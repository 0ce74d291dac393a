package barrier

import (
	"reflect"
	"testing"
	"time"
)

var fullMessage = Message{
	Kind: KindProgress, Attempt: AttemptID{Term: 1, Number: 2, Coordinator: 3}, Round: 4, Generation: 5, HoldTimeout: 6, Time: 25,
	Assignments: []Assignment{{Node: 7, Incarnation: 8, Leaderships: []Leadership{{Shard: 9, Term: 10}}, PieceCount: 11}},
	Origin:      12, Incarnation: 13, Leaderships: []Leadership{{Shard: 14, Term: 15}},
	Slowest: Measurement{Node: 16, Duration: 17}, LongestHold: Measurement{Node: 18, Duration: 19},
	Failure: Failure{Node: 20, Cause: CauseStorage, Detail: "detail"},
	Pieces:  []Piece{{Shard: 21, Term: 22, Descriptor: []byte("descriptor")}}, FirstPieceIndex: 23, Progress: Progress{24, 99}, ExportPlan: []byte("plan"), IsFinished: true,
}

func TestMessageRoundTrip(t *testing.T) {
	encoded := fullMessage.Encode()
	if decoded, err := DecodeMessage(encoded); err != nil || !reflect.DeepEqual(decoded, fullMessage) {
		t.Fatalf("decoded = %+v, %v, expected %+v", decoded, err, fullMessage)
	}
	for length := range encoded {
		if _, err := DecodeMessage(encoded[:length]); err == nil {
			t.Errorf("the first %d of %d bytes decode without an error", length, len(encoded))
		}
	}
}

// FuzzDecodeMessage also passes what it decodes to both state machines, which must not panic.
func FuzzDecodeMessage(f *testing.F) {
	for kind := KindPrepare; kind <= KindRefusal; kind++ {
		message := fullMessage
		message.Kind = kind
		f.Add(message.Encode())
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
			c.startAttempt()
			c.runFor(time.Duration(step) * linkDelay)
			message.Attempt = c.plan.Attempt
			c.coordinator.Receive(c.now, message)
			c.getServer(2).node.Receive(c.now, 1, message)
		}
	})
}
