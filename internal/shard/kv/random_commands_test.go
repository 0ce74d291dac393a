package kv

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// Duplicate and late actions, in any order and across terms, fences and restarts, must not stop a replica.
func TestRandomCommandsBreakNoInvariant(t *testing.T) {
	formats := []string{"INCRBY %c 1 ", "INCRBY %c -1 ", "IFGE %c 1 ", "SET %c 2 ", "SET %c x ", "DEL %c ", "IFABSENT %c ", "PEXPIRE %c 5 ", "INCRBY %c 9223372036854775807 "}
	for seed := range uint64(200) {
		p, random := newReplicaPair(t), rand.New(rand.NewPCG(seed, 0))
		for step := range 300 {
			p.commandVersion, p.timeMillis = byte(2+random.IntN(2)), p.timeMillis+1
			action := newTestAction(1+step/4+random.IntN(8), ActionPrepare, "")
			for position := range 1 + random.IntN(3) {
				operation := parseOperations(fmt.Sprintf(formats[random.IntN(1+random.IntN(len(formats)))], 'a'+random.IntN(3)))[0]
				operation.MayOvertake = operation.Code == CodeIncrement && random.IntN(4) == 0
				action.Operations = AppendFlaggedOperation(action.Operations, &operation, position)
			}
			switch choice := random.IntN(40); {
			case choice == 0:
				p.term++
			case choice == 1:
				p.apply(EncodeFenceCommand(p.index + 1))
				p.applyAction(action)
				p.apply(EncodeUnfenceCommand(p.index))
			case choice < 5:
				p.apply(AppendOperationsCommand(nil, p.timeMillis, []Operation{newIncrement("a", 1), newSet("b", "1", FlagExpireAfter, 9)}, nil))
			case choice < 8:
				if pending, _ := p.replica.ListPending(AllPending); len(pending) > 0 {
					p.apply(EncodeCancelCommand(pending[random.IntN(len(pending))].Sequence))
				}
			case choice < 14:
				action.Predecessors = []AttemptKey{getTestAttempt(int(action.Key.Sequence) - 1)}
				p.applyAction(action)
			default:
				action.Kind += ActionKind(random.IntN(6))
				p.applyAction(action)
			}
		}
	}
}
