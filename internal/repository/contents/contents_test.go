package contents

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

type modelValue struct {
	data            string
	expiresAtMillis int64
}

// model is the expected contents of a snapshot.
type model map[string]modelValue

func mustSucceed(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createRepository(t testing.TB) *repository.Repository {
	t.Helper()
	source, err := repository.Open(t.Context(), t.TempDir(), repository.Options{})
	mustSucceed(t, err)
	return source
}

func mustOpen(t testing.TB, source *repository.Repository, id string) *Snapshot {
	t.Helper()
	snapshot, err := Open(t.Context(), source, id)
	mustSucceed(t, err)
	return snapshot
}

// outputLine is a line of Dump or Diff, as encoding/json reads it.
type outputLine struct {
	Key           string
	KeyBase64     []byte `json:"key_base64"`
	Value         string
	ValueBase64   []byte     `json:"value_base64"`
	ExpiresAt     *time.Time `json:"expires_at"`
	Change        string
	Before, After *outputLine
}

func (l outputLine) getKey() string { return l.Key + string(l.KeyBase64) }

func (l outputLine) getValue() modelValue {
	value := modelValue{data: l.Value + string(l.ValueBase64)}
	if l.ExpiresAt != nil {
		value.expiresAtMillis = l.ExpiresAt.UnixMilli()
	}
	return value
}

func parseLines(t testing.TB, output []byte) map[string]outputLine {
	t.Helper()
	lines := make(map[string]outputLine)
	for text := range bytes.Lines(output) {
		var line outputLine
		mustSucceed(t, json.Unmarshal(text, &line))
		if _, isDuplicate := lines[line.getKey()]; isDuplicate || !utf8.Valid(text) {
			t.Fatalf("line %q is a duplicate or is not UTF-8", text)
		}
		lines[line.getKey()] = line
	}
	return lines
}

func dumpModel(t *testing.T, snapshot *Snapshot, prefixes ...string) model {
	t.Helper()
	var output bytes.Buffer
	var options ScanOptions
	for _, prefix := range prefixes {
		options.Prefixes = append(options.Prefixes, []byte(prefix))
	}
	rowCount, err := snapshot.Dump(t.Context(), options, &output)
	if lineCount := bytes.Count(output.Bytes(), []byte("\n")); err != nil || rowCount != int64(lineCount) {
		t.Fatalf("row count = %d with error %v, expected %d", rowCount, err, lineCount)
	}
	dumped := model{}
	for key, line := range parseLines(t, output.Bytes()) {
		dumped[key] = line.getValue()
	}
	return dumped
}

// expectContents checks that Dump, ScanRecords, Get and Verify all agree with expected.
func expectContents(t *testing.T, snapshot *Snapshot, expected model, lookupKeys []string) Verification {
	t.Helper()
	if dumped := dumpModel(t, snapshot, ""); !maps.Equal(dumped, expected) {
		t.Fatalf("dump = %.600s, expected %.600s", fmt.Sprint(dumped), fmt.Sprint(expected))
	}
	scanned := model{}
	var previousKey []byte
	for shard := range base.ShardID(7) {
		start, end := base.GetSlotRange(shard+1, 7)
		mustSucceed(t, snapshot.ScanRecords(t.Context(), start, end, func(recordKey, data []byte) error {
			slot, kind, name, err := record.ParseKey(recordKey)
			if err != nil || slot < start || slot >= end || kind.IsShardLevel() || bytes.Compare(recordKey, previousKey) <= 0 {
				return fmt.Errorf("record %q after %q is invalid in slots %d to %d", recordKey, previousKey, start, end)
			}
			previousKey = append(previousKey[:0], recordKey...)
			if value, err := record.DecodeValue(data); kind == record.KindValue && err == nil {
				scanned[string(name)] = modelValue{string(value.Data), value.ExpiresAtMillis}
			}
			return nil
		}))
	}
	if !maps.Equal(scanned, expected) {
		t.Fatalf("ScanRecords gives %d keys that differ from the expected %d", len(scanned), len(expected))
	}
	for _, key := range lookupKeys {
		entry, found, err := snapshot.Get(t.Context(), []byte(key))
		if value, exists := expected[key]; err != nil || found != exists || (modelValue{string(entry.Value), entry.ExpiresAtMillis}) != value {
			t.Fatalf("Get(%q) = %q, %t, %v, expected %q, %t", key, entry.Value, found, err, value.data, exists)
		}
	}
	var logicalBytes int64
	for key, value := range expected {
		logicalBytes += int64(len(key) + len(value.data))
	}
	var finishedSlots int
	verification, err := snapshot.Verify(t.Context(), func(slotCount int) { finishedSlots = slotCount })
	if err != nil || verification.KeyCount != int64(len(expected)) || verification.LogicalBytes != logicalBytes || finishedSlots != base.SlotCount {
		t.Fatalf("Verify = %+v, %v after %d slots, expected %d keys of %d bytes", verification, err, finishedSlots, len(expected), logicalBytes)
	}
	return verification
}

func expectDiff(t *testing.T, before, after *Snapshot, beforeModel, afterModel model) {
	t.Helper()
	var output bytes.Buffer
	counts, err := Diff(t.Context(), before, after, DiffOptions{}, &output)
	mustSucceed(t, err)
	patched, changeCounts := maps.Clone(beforeModel), map[string]int64{}
	for key, line := range parseLines(t, output.Bytes()) {
		value, exists := beforeModel[key]
		if exists != (line.Before != nil) || exists && line.Before.getValue() != value || exists && line.After != nil && line.After.getValue() == value ||
			(line.Change == "added") != (line.Before == nil) || (line.Change == "removed") != (line.After == nil) {
			t.Fatalf("diff line %+v does not fit the earlier value %+v", line, value)
		}
		changeCounts[line.Change]++
		if delete(patched, key); line.After != nil {
			patched[key] = line.After.getValue()
		}
	}
	if !maps.Equal(patched, afterModel) || counts != (DiffCounts{changeCounts["added"], changeCounts["removed"], changeCounts["changed"], 0}) {
		t.Fatalf("applying the diff with counts %+v does not give the later snapshot", counts)
	}
}

func TestReadersAgreeWithModelForAnyLayout(t *testing.T) {
	source := createRepository(t)
	random := rand.New(rand.NewPCG(1, 2))
	keys := []string{"", "\xff\x00", "a", "acct", "acct;", "\"quote\\\n"}
	for index := range 4000 {
		keys = append(keys, []string{"acct:", "{tag}", "a", "z\xff"}[index%4]+strconv.Itoa(index))
	}
	for _, shardCount := range []int{1, 5, 360, base.SlotCount} {
		builder := contentstest.NewBuilder(t, source, strconv.Itoa(shardCount), shardCount)
		expected, previousModel := model{}, model{}
		previous := mustOpen(t, source, builder.Publish())
		for round := range int64(3) {
			clockMillis := 1000 * (round + 1)
			builder.SetClock(clockMillis)
			for range 4000 >> (2 * round) {
				key := keys[random.IntN(len(keys))]
				// The large values make a pass split the shards of the smaller clusters.
				value := modelValue{data: strings.Repeat(string([]byte{byte(random.IntN(140))}), random.IntN(2)*random.IntN(12000/shardCount+20))}
				switch random.IntN(6) {
				case 0:
					builder.Delete(key)
					delete(expected, key)
					continue
				case 1:
					value.expiresAtMillis = 1000 * (1 + random.Int64N(5))
				case 2:
					builder.Decide(key, record.Transaction{Outcome: record.OutcomeFailed})
				}
				builder.Set(key, value.data, value.expiresAtMillis)
				expected[key] = value
			}
			maps.DeleteFunc(expected, func(_ string, value modelValue) bool {
				return value.expiresAtMillis != 0 && value.expiresAtMillis <= clockMillis
			})
			current := mustOpen(t, source, builder.Publish())
			expectDiff(t, previous, current, previousModel, expected)
			previous, previousModel = current, maps.Clone(expected)
		}
		verification := expectContents(t, previous, expected, keys[:200])
		for _, prefixes := range [][]string{{"acct:"}, {"{tag}1"}, {"z\xff"}, {"absent"}, {"{tag}3", "acct:1", "{tag}1", "acct", "{tag}11", "{tag}3"}} {
			matching := maps.Clone(expected)
			maps.DeleteFunc(matching, func(key string, _ modelValue) bool {
				return !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
			})
			if dumped := dumpModel(t, previous, prefixes...); !maps.Equal(dumped, matching) {
				t.Fatalf("%d shards, prefix %q: dumped %d keys that differ from the expected %d", shardCount, prefixes, len(dumped), len(matching))
			}
		}
		full := contentstest.NewBuilder(t, source, "full"+strconv.Itoa(shardCount), 3)
		for key, value := range expected {
			full.Set(key, value.data, value.expiresAtMillis)
		}
		copied := mustOpen(t, source, full.Publish())
		if digest := expectContents(t, copied, expected, nil).ContentDigest; digest != verification.ContentDigest {
			t.Fatalf("%d shards: digest %s differs from digest %s of the same contents", shardCount, verification.ContentDigest, digest)
		}
		expectDiff(t, previous, copied, expected, expected)
	}
}

func TestDigestCoversKeysValuesAndExpiry(t *testing.T) {
	source := createRepository(t)
	digests := map[repository.Hash]bool{}
	entries := []Entry{{[]byte("{a}b"), []byte("c"), 0}, {[]byte("{a}"), []byte("bc"), 0}, {[]byte("{a}b"), []byte("d"), 0}, {[]byte("{a}b"), []byte("c"), 5}}
	for index, entry := range entries {
		builder := contentstest.NewBuilder(t, source, strconv.Itoa(index), 1)
		builder.Set(string(entry.Key), string(entry.Value), entry.ExpiresAtMillis)
		verification, err := mustOpen(t, source, builder.Publish()).Verify(t.Context(), nil)
		mustSucceed(t, err)
		digests[verification.ContentDigest] = true
	}
	if len(digests) != len(entries) {
		t.Fatalf("distinct digest count = %d, expected %d", len(digests), len(entries))
	}
}

// The expected digests are the examples of docs/snapshot-format.md, computed with Python's hashlib.
func TestDigestMatchesDocumentedExamples(t *testing.T) {
	source := createRepository(t)
	builder := contentstest.NewBuilder(t, source, "c", 3)
	for _, expected := range []string{
		"00eeab16ecfcab6d083520ddd4514af567aad07c10939df3fc6210bf963371db",
		"73530da071622ff89e36da09df18707be715921680910f801e5cff748a530257",
	} {
		verification, err := mustOpen(t, source, builder.Publish()).Verify(t.Context(), nil)
		if err != nil || verification.ContentDigest.String() != expected {
			t.Errorf("digest = %s with error %v, expected %s", verification.ContentDigest, err, expected)
		}
		builder.Set("a", "1", 0)
		builder.Set("{a}b", "", 1798761600000)
	}
}

func newIncrement(key string, delta int64) record.Effect {
	return record.Effect{Kind: record.EffectIncrement, Key: []byte(key), Credit: max(delta, 0), Debit: min(delta, 0), Minimum: math.MinInt64}
}

func TestRecoveryRuleDecidesIntents(t *testing.T) {
	source := createRepository(t)
	builder := contentstest.NewBuilder(t, source, "c", 16)
	builder.SetClock(1000)
	for _, key := range []string{"payer", "merchant", "deleted", "guard", "recreated"} {
		builder.Set(key, "100", 0)
	}
	builder.Set("expired", "7", 1000)
	builder.Set("expiring", "7", 2000)
	builder.Publish()
	builder.Delete("recreated")
	committed := builder.Prepare("committed", newIncrement("payer", -30), newIncrement("merchant", 30), newIncrement("new", 1),
		newIncrement("expired", 1), newIncrement("expiring", 1), newIncrement("recreated", 2),
		record.Effect{Kind: record.EffectDelete, Key: []byte("deleted")}, record.Effect{Kind: record.EffectRead, Key: []byte("guard")},
		record.Effect{Kind: record.EffectSet, Key: []byte("journal"), Value: record.Value{Data: []byte("paid")}})
	second := builder.Prepare("second", newIncrement("payer", -5), newIncrement("merchant", 5))
	builder.Prepare("undecided", newIncrement("merchant", 1000))
	aborted := builder.Prepare("aborted", newIncrement("merchant", 2000))
	aborted.Outcome = record.OutcomeAborted
	builder.Decide("aborted", aborted)
	retried := builder.Prepare("retried", newIncrement("merchant", 4000))
	retried.Attempt.Sequence++
	builder.Decide("retried", retried)
	duplicate := builder.Prepare("duplicate", newIncrement("merchant", 8000))
	duplicate.Participants[0].Sequence += 100
	builder.Decide("duplicate", duplicate)
	lookupKeys := []string{"payer", "merchant", "deleted", "guard", "recreated", "expired", "expiring", "new", "journal", "committed"}
	prepared := mustOpen(t, source, builder.Publish())
	preparedModel := model{"payer": {"100", 0}, "merchant": {"100", 0}, "deleted": {"100", 0}, "guard": {"100", 0}, "expiring": {"7", 2000}}
	expectContents(t, prepared, preparedModel, lookupKeys)

	// Only the shards of the two ids get new pieces, but keys on other shards change.
	builder.Decide("committed", committed)
	builder.Decide("second", second)
	decided := mustOpen(t, source, builder.Publish())
	decidedModel := model{
		"payer": {"65", 0}, "merchant": {"135", 0}, "guard": {"100", 0}, "recreated": {"2", 0}, "expiring": {"8", 2000}, "new": {"1", 0}, "journal": {"paid", 0},
	}
	expectContents(t, decided, decidedModel, lookupKeys)
	expectDiff(t, prepared, decided, preparedModel, decidedModel)
	var ids []string
	mustSucceed(t, decided.ScanRecords(t.Context(), 0, base.SlotCount, func(recordKey, _ []byte) error {
		if record.Kind(recordKey[2]) == record.KindTransaction {
			ids = append(ids, string(recordKey[record.PrefixLength:]))
		}
		return nil
	}))
	if slices.Sort(ids); !slices.Equal(ids, []string{"aborted", "committed", "duplicate", "retried", "second"}) {
		t.Errorf("transaction records for a restore = %v", ids)
	}
	if header, err := decided.GetHeader(t.Context(), 0, base.SlotCount); err != nil || header.ClockMillis != 1000 || !header.HasExpiries {
		t.Errorf("header = %+v with error %v, expected clock 1000 and expiries", header, err)
	}
}

func TestSumIsExactAndNamesNonIntegers(t *testing.T) {
	source := createRepository(t)
	builder := contentstest.NewBuilder(t, source, "c", 4)
	nonIntegers := []string{"", " 1", "+1", "-0", "007", "1.5", "1_0", "ten"}
	for _, value := range append([]string{"9223372036854775807", "9223372036854775806", "-13", "100000000000000000000"}, nonIntegers...) {
		builder.Set("acct:"+value, value, 0)
	}
	builder.Set("other", "1", 0)
	var reported []string
	total, err := mustOpen(t, source, builder.Publish()).Sum(t.Context(), ScanOptions{Prefixes: [][]byte{[]byte("acct:")}}, func(entry Entry) {
		reported = append(reported, string(entry.Value))
	})
	slices.Sort(reported)
	if err != nil || total.KeyCount != 4 || total.Sum.String() != "118446744073709551600" || total.NonIntegerCount != 8 || !slices.Equal(reported, nonIntegers) {
		t.Fatalf("total = %+v with error %v and non-integers %q", total, err, reported)
	}
}

func TestVerifyRefusesMalformedRecords(t *testing.T) {
	source := createRepository(t)
	value := record.AppendValue(nil, record.Value{})
	for index, stored := range [][2][]byte{
		{record.AppendKey(nil, base.ComputeSlot([]byte("key"))+1, record.KindValue, []byte("key")), value},
		{record.AppendValueKey(nil, []byte("key")), {9}},
		{record.AppendTransactionKey(nil, []byte("id")), {9}},
		{record.AppendKey(nil, 0, record.KindIntent, nil), {9}},
		{record.AppendKey(nil, 1, record.KindHeader, nil), record.AppendHeader(nil, record.Header{})},
		{record.AppendKey(nil, 1, 0x7f, nil), value},
	} {
		builder := contentstest.NewBuilder(t, source, strconv.Itoa(index), 2)
		builder.SetRecord(stored[0], stored[1])
		if _, err := mustOpen(t, source, builder.Publish()).Verify(t.Context(), nil); !errors.Is(err, base.ErrCorrupt) && !errors.Is(err, base.ErrUnknownVersion) {
			t.Errorf("record %q: error = %v, expected ErrCorrupt or ErrUnknownVersion", stored[0], err)
		}
	}
}

// FuzzEntryJSON checks the encoder against encoding/json.
func FuzzEntryJSON(f *testing.F) {
	f.Add([]byte("plain text of some length"), []byte("\xff"), int64(0))
	f.Add([]byte("12345678\"1234567\\1234567\x1f1234567\x7f é\u2028\n"), []byte{}, int64(1798761600123))
	f.Add([]byte{}, []byte("\x00"), int64(math.MaxInt64))
	f.Fuzz(func(t *testing.T, key, value []byte, expiresAtMillis int64) {
		expiresAtMillis = max(expiresAtMillis, 0)
		line, found := parseLines(t, Entry{key, value, expiresAtMillis}.AppendJSON(nil))[string(key)]
		if expected := (modelValue{string(value), min(expiresAtMillis, maxTimeMillis)}); !found || line.getValue() != expected {
			t.Fatalf("decoded %+v, expected key %q and %+v", line, key, expected)
		}
	})
}

// Without expiry, Diff looks only at the keys of the pieces that the two chains do not share.
func TestDiffOfChainsWithCommonBase(t *testing.T) {
	source := createRepository(t)
	for _, shardCount := range []int{1, 7} {
		random := rand.New(rand.NewPCG(uint64(shardCount), 0))
		builder := contentstest.NewBuilder(t, source, strconv.Itoa(shardCount), shardCount)
		var snapshots []*Snapshot
		var models []model
		expected := model{}
		for round, changeCount := range []int{6000, 0, 1, 40, 600} {
			for range changeCount {
				key := []string{"", "{tag}"}[random.IntN(2)] + strconv.Itoa(random.IntN(3000))
				// Some changes rewrite the same value. The large ones make a pass split the shards.
				if value := strings.Repeat("v", 5000*random.IntN(3)); random.IntN(4) > 0 {
					builder.Set(key, value, 0)
					expected[key] = modelValue{data: value}
				} else {
					builder.Delete(key)
					delete(expected, key)
				}
			}
			for index := range round / 2 {
				key := fmt.Sprintf("pending:%d:%d", round, index)
				builder.Decide(key, builder.Prepare(key, newIncrement(key, 5)))
				expected[key] = modelValue{data: "5"}
			}
			snapshots, models = append(snapshots, mustOpen(t, source, builder.Publish())), append(models, maps.Clone(expected))
		}
		for first := range snapshots {
			for second := range snapshots {
				expectDiff(t, snapshots[first], snapshots[second], models[first], models[second])
			}
		}
	}
}

func TestCommittedEffectsThatDoNotCommuteAreRefused(t *testing.T) {
	source := createRepository(t)
	builder := contentstest.NewBuilder(t, source, "c", 2)
	builder.Decide("first", builder.Prepare("first", newIncrement("key", 1)))
	builder.Decide("second", builder.Prepare("second", record.Effect{Kind: record.EffectDelete, Key: []byte("key")}))
	if _, _, err := mustOpen(t, source, builder.Publish()).Get(t.Context(), []byte("key")); !errors.Is(err, base.ErrCorrupt) {
		t.Fatalf("error = %v, expected ErrCorrupt", err)
	}
}

// FuzzRecords stores arbitrary records under correct hashes. If Verify accepts them, Dump must agree.
func FuzzRecords(f *testing.F) {
	id, key := []byte("id"), []byte("key")
	intent := record.Intent{ID: id, Effects: []record.Effect{newIncrement("key", 1)}}
	transaction := record.Transaction{Outcome: record.OutcomeCommitted, Participants: []record.Participant{{}}}
	f.Add(record.AppendHeader(nil, record.Header{}), record.AppendIntent(nil, &intent), record.AppendTransaction(nil, &transaction), []byte("\x001"))
	f.Fuzz(func(t *testing.T, header, intent, transaction, value []byte) {
		source := createRepository(t)
		builder := contentstest.NewBuilder(t, source, "c", 1)
		builder.SetRecord(record.AppendKey(nil, 0, record.KindHeader, nil), header)
		builder.SetRecord(record.AppendKey(nil, 0, record.KindIntent, nil), intent)
		builder.SetRecord(record.AppendTransactionKey(nil, id), transaction)
		builder.SetRecord(record.AppendValueKey(nil, key), value)
		snapshot := mustOpen(t, source, builder.Publish())
		verification, err := snapshot.Verify(t.Context(), nil)
		if err != nil {
			return
		}
		var output bytes.Buffer
		_, err = snapshot.Dump(t.Context(), ScanOptions{}, &output)
		mustSucceed(t, err)
		if lineCount := bytes.Count(output.Bytes(), []byte("\n")); int64(lineCount) != verification.KeyCount {
			t.Fatalf("dump has %d lines, expected %d", lineCount, verification.KeyCount)
		}
	})
}
