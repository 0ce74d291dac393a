package kv

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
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
		"WATCH": func(timeMillis int64) []byte { return encodeWatchCommand(timeMillis, 1, exists.Keys, watchOrigin{}) },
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

// applyOnLargeValues applies operations to a shard whose keys 0 to 99 have the largest value.
func applyOnLargeValues(t *testing.T, operations []Operation) (result Result, store *byteCountingStore) {
	p := newReplicaPair(t)
	encoded := record.AppendValue(nil, record.Value{Data: make([]byte, MaxValueBytes)})
	for _, key := range listNumberKeys(100) {
		p.records[string(record.AppendValueKey(nil, key))] = encoded
	}
	store = &byteCountingStore{MapStore: p.records}
	command := p.copyWithVersion(AppendOperationsCommand(nil, p.timeMillis, operations, nil))
	reply, err := p.leader.Apply(store, multiraft.Command{Data: command, Index: p.index + 1, Term: p.term, NeedsReply: true})
	if err == nil {
		result, err = DecodeResult(reply)
	}
	if err != nil {
		t.Fatal(err)
	}
	return result, store
}

func listNumberKeys(count int) (keys [][]byte) {
	for index := range count {
		keys = append(keys, fmt.Append(nil, index))
	}
	return keys
}

func TestReadNeverFailsAtTheLoadLimitInAnAppliedMulti(t *testing.T) {
	listPairs := func(count int) (pairs [][]byte) {
		for _, key := range listNumberKeys(count) {
			pairs = append(pairs, key, []byte("v"))
		}
		return pairs
	}
	get, deleteAll := newGet("other"), Operation{Code: CodeDelete, Keys: listNumberKeys(100)}
	lengths := slices.Repeat([]Operation{newOperation(CodeLength, "0")}, 60)
	for name, test := range map[string]struct {
		operations []Operation
		isRefused  bool
	}{
		"DEL":                 {[]Operation{deleteAll, get}, true},
		"EXISTS":              {[]Operation{{Code: CodeExists, Keys: listNumberKeys(100)}}, true},
		"MGET":                {slices.Concat([]Operation{{Code: CodeMultiGet, Keys: listNumberKeys(10)}}, lengths), true},
		"MSETEX XX":           {[]Operation{{Code: CodeMultiSetExpire, Keys: listPairs(100), Flags: FlagIfPresent}, get}, true},
		"MSETEX XX KEEPTTL":   {[]Operation{{Code: CodeMultiSetExpire, Keys: listPairs(33), Flags: FlagIfPresent | FlagKeepExpiry}, get}, true},
		"COPY":                {slices.Concat(lengths, []Operation{newCopyIfAbsent("1", "2"), newCopyIfAbsent("3", "4"), newCopyIfAbsent("5", "6"), get}), true},
		"DEL up to the limit": {[]Operation{{Code: CodeDelete, Keys: listNumberKeys(maxUntriedLoadCount)}, get}, false},
		"DEL after all reads": {[]Operation{get, deleteAll}, false},
	} {
		result, store := applyOnLargeValues(t, padForTrial(slices.Insert(test.operations, 0, newSet("marker", "1", 0, 0))))
		_, isApplied := store.MapStore[string(record.AppendValueKey(nil, []byte("marker")))]
		hasError := bytes.Contains(result.Payload, replyReadTooLarge.Bytes)
		if (result.Status == statusReadTooLarge) != test.isRefused || isApplied == test.isRefused || hasError {
			t.Errorf("%s: status = %d, isApplied = %t, hasError = %t, expected isRefused = %t and no error", name, result.Status, isApplied, hasError, test.isRefused)
		}
		if loadCount := store.readBytes / MaxValueBytes; test.isRefused && loadCount > maxUntriedLoadCount+1 {
			t.Errorf("%s: loadCount = %d, expected at most %d", name, loadCount, maxUntriedLoadCount+1)
		}
	}
}

func newCopyIfAbsent(source, destination string) Operation {
	return Operation{Code: CodeCopy, Keys: [][]byte{[]byte(source), []byte(destination)}, Flags: FlagIfAbsent}
}

func TestLoggedMultiWithoutPaddingIsStillApplied(t *testing.T) {
	result, _ := applyOnLargeValues(t, []Operation{{Code: CodeDelete, Keys: listNumberKeys(100)}, newGet("other")})
	if actual := formatResult(result); !strings.HasPrefix(actual, "100 ") || !bytes.Contains(result.Payload, replyReadTooLarge.Bytes) {
		t.Errorf("result = %q, expected 100 deletions and a failed read", actual)
	}
}

func TestServiceTriesAMultiWithManyKeysAndHidesItsPadding(t *testing.T) {
	h := newTestHost(t)
	h.expect("OK", newSet("0", strings.Repeat("v", MaxValueBytes), 0, 0))
	deletion := Operation{Code: CodeDelete, Keys: listNumberKeys(100)}
	lengths := slices.Repeat([]Operation{newOperation(CodeLength, "0")}, 60)
	multiGet := newMultiKey(CodeMultiGet, "0 0 0 0 0 0")
	h.expect(errReadTooLarge.Error(), slices.Concat([]Operation{multiGet}, lengths, []Operation{deletion})...)
	h.expect("1 nil", deletion, newGet("0"))
}
