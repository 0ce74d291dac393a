package kv

import (
	"slices"
	"testing"
)

// A pooled lookahead that referred to a command would keep its log buffer in memory.
func TestLookaheadKeepsNoReferenceToAnExecutedCommand(t *testing.T) {
	newReplicaPair(t).act("prepared", 1, ActionPrepare, "SET a 1")
	pooled, _ := lookaheadPool.Get().(*lookahead)
	first := &pooled.actions[0]
	hasKey := slices.ContainsFunc(first.operations, func(operation Operation) bool { return operation.Key != nil })
	if hasKey || first.action.ID != nil || first.action.Operations != nil {
		t.Errorf("pooled action = %+v, expected no references", first)
	}
}
