package kv

import (
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// byteCountingStore counts the bytes that Get returns.
type byteCountingStore struct {
	testkit.MapStore
	readBytes int
}

func (s *byteCountingStore) Get(key []byte) ([]byte, bool, error) {
	data, found, err := s.MapStore.Get(key)
	s.readBytes += len(data)
	return data, found, err
}

func TestRepeatedKeyIsLoadedOnce(t *testing.T) {
	const valueBytes = 1 << 20
	exists := newMultiKey(CodeExists, strings.Repeat("a ", 1000))
	for name, encode := range map[string]func(timeMillis int64) []byte{
		"EXISTS": func(timeMillis int64) []byte {
			return AppendOperationsCommand(nil, timeMillis, []Operation{exists}, nil)
		},
		"WATCH": func(timeMillis int64) []byte { return encodeWatchCommand(timeMillis, 1, exists.Keys) },
		"MSETEX XX": func(timeMillis int64) []byte {
			return AppendOperationsCommand(nil, timeMillis, []Operation{{Code: CodeMultiSetExpire, Keys: exists.Keys, Flags: FlagIfPresent}}, nil)
		},
		"DEL and MGET of an expired key": func(timeMillis int64) []byte {
			return AppendOperationsCommand(nil, timeMillis+20, []Operation{{Code: CodeDelete, Keys: exists.Keys}, {Code: CodeMultiGet, Keys: exists.Keys}}, nil)
		},
	} {
		p := newReplicaPair(t)
		p.expect("OK", newSet("a", strings.Repeat("v", valueBytes), FlagExpireAfter, 10))
		store := &byteCountingStore{MapStore: p.records}
		source := viewSource{view: View{Reader: store}}
		reply := executeRead(&source, &exists, &source.budget)
		_, err := p.leader.Apply(store, multiraft.Command{Data: encode(p.timeMillis), Index: 2, Term: 1})
		if err != nil || reply.Integer != 1000 || store.readBytes/valueBytes != 2 {
			t.Errorf("%s: error = %v, count = %d, loads = %d, expected one load outside the log and one in it", name, err, reply.Integer, store.readBytes/valueBytes)
		}
	}
}

func TestWriteOfALargeValueIsVisibleWithinItsRequest(t *testing.T) {
	p, exists := newReplicaPair(t), newMultiKey(CodeExists, "a a")
	set := newSet("a", strings.Repeat("v", minLargeValueBytes), FlagExpireAfter, 10)
	p.expect("OK 2 1 0 OK", set, exists, newMultiKey(CodeDelete, "a a"), exists, set)
	p.timeMillis += 20
	p.expect("0 OK 2", exists, set, exists)
}

func TestRequestThatLoadsTooMuchIsRefusedAsAWhole(t *testing.T) {
	for _, code := range []Code{CodeLength, CodeSetIfAbsent, CodeIncrement, CodePersist} {
		runInBothVersions(t, "1", "nil", func(p *replicaPair, expected string) {
			p.expect("OK", newSet("a", strings.Repeat("v", MaxValueBytes), 0, 0))
			loads := slices.Repeat([]Operation{newOperation(code, "a")}, maxRequestReadBytes/MaxValueBytes+1)
			result := p.apply(AppendOperationsCommand(nil, p.timeMillis, slices.Insert(loads, 0, newSet("b", "1", 0, 0)), nil))
			if (result.Status == statusReadTooLarge) != (expected == "nil") {
				p.t.Errorf("code %d: status = %d, expected a refusal only in version 3", code, result.Status)
			}
			p.expect(expected, newGet("b"))
		})
	}
}
