package kv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

func TestKnownIssueReadFailsInAnAppliedMultiThatDeletesLargeValues(t *testing.T) {
	p, value := newReplicaPair(t), strings.Repeat("v", MaxValueBytes)
	p.expect("OK", newSet("0", value, 0, 0))
	encoded := p.records[string(record.AppendValueKey(nil, []byte("0")))]
	deletion := Operation{Code: CodeDelete}
	for index := range maxRequestReadBytes/MaxValueBytes + 2 {
		key := []byte(fmt.Sprint(index))
		p.records[string(record.AppendValueKey(nil, key))] = encoded
		deletion.Keys = append(deletion.Keys, key)
	}
	command := SetCommandVersion(AppendOperationsCommand(nil, p.timeMillis, []Operation{deletion, newGet("other")}, nil), p.clusterVersion)
	reply, err := p.leader.Apply(p.records, multiraft.Command{Data: command, Index: p.index + 1, Term: p.term, NeedsReply: true})
	if err != nil {
		t.Fatal(err)
	}
	var violation error
	if _, exists := p.records[string(record.AppendValueKey(nil, []byte("0")))]; !exists && strings.Contains(string(reply), "ERR") {
		violation = fmt.Errorf("the MULTI was applied with the reply %q, expected no error or a refusal of all its commands", reply)
	}
	testkit.ExpectFailure(t, violation)
}
