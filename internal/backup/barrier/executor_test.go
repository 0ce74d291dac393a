package barrier

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// scriptedServer leads shard 1 in term 1. It is also its own Hold.
type scriptedServer struct {
	appliedIndex           uint64
	doesGateOpenDuringPin  bool
	isGateClosed, isPinned bool
	failure                Failure
}

func (*scriptedServer) GetMonotonicTime() time.Duration            { return 0 }
func (*scriptedServer) SuspendChanges(time.Duration)               {}
func (*scriptedServer) ResumeChanges()                             {}
func (*scriptedServer) ListGroups() ([]base.GroupID, error)        { return nil, nil }
func (*scriptedServer) GetServingTerm(base.GroupID) (uint64, bool) { return 1, true }
func (*scriptedServer) StartValidation(AttemptID, []GroupTerm)     {}
func (*scriptedServer) GetLastIndex(base.GroupID) uint64           { return 7 }
func (*scriptedServer) StartExport(Export)                         {}
func (*scriptedServer) StartSum(ComputeSum)                        {}
func (*scriptedServer) ReleaseStatePin()                           {}
func (s *scriptedServer) SendMessage(send Send)                    { s.failure = send.Message.Failure }
func (s *scriptedServer) GetPinnedIndex(base.GroupID) uint64       { return s.appliedIndex }
func (s *scriptedServer) ReleasePin()                              { s.isPinned = false }
func (s *scriptedServer) IsUnbroken() bool                         { return s.isGateClosed }
func (s *scriptedServer) Release()                                 { s.isGateClosed = false }

func (s *scriptedServer) CloseGate(time.Duration) (Hold, error) {
	s.isGateClosed = true
	return s, nil
}

func (s *scriptedServer) PinShards(Pin) error {
	s.isPinned, s.isGateClosed = true, !s.doesGateOpenDuringPin
	return nil
}

func TestExecutorKeepsOnlyAValidPin(t *testing.T) {
	for expected, server := range map[Cause]*scriptedServer{
		"":              {appliedIndex: 7},
		CauseHoldBroken: {appliedIndex: 7, doesGateOpenDuringPin: true},
		CauseSlowMember: {appliedIndex: 6},
	} {
		node := NewNode(2, 1)
		executor, assignments := NewExecutor(node, server), []Assignment{{Node: 2, Incarnation: 1, Leaderships: []Leadership{{Shard: 1, Term: 1, AfterIndex: 7}}}}
		for round, kind := range []Kind{KindPrepare, KindProbe, KindAcquire, KindCut} {
			message := Message{Kind: kind, Attempt: AttemptID{Term: 1, Number: 1, Coordinator: 1}, Round: uint32(round + 1), HoldTimeout: DefaultHoldTimeout, Assignments: assignments}
			executor.Handle(func(now time.Duration) []Action { return node.Receive(now, 1, message) })
		}
		if server.failure.Cause != expected || server.isPinned != (expected == "") || server.isGateClosed {
			t.Errorf("server = %+v, expected the cause %q, an open gate, and a pin only without a failure", server, expected)
		}
	}
}
