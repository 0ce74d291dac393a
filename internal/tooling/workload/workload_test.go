package workload

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/history"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

func TestZipfianMatchesExactProbabilities(t *testing.T) {
	const keyCount, sampleCount, exponent = 1_000_000, 1_000_000, 0.99
	cumulative := make([]float64, keyCount+1)
	for rank := 1; rank <= keyCount; rank++ {
		cumulative[rank] = cumulative[rank-1] + math.Pow(float64(rank), -exponent)
	}
	distribution, random := newZipfian(keyCount, exponent), rand.New(rand.NewPCG(1, 2))
	for _, topCount := range []uint32{1, 100, 10_000, keyCount} {
		hitCount := 0
		for range sampleCount {
			if distribution.selectRank(random.Float64()) < topCount {
				hitCount++
			}
		}
		if share, expected := float64(hitCount)/sampleCount, cumulative[topCount]/cumulative[keyCount]; math.Abs(share-expected) > 0.05*expected {
			t.Errorf("share of the top %d keys = %.4f, expected %.4f", topCount, share, expected)
		}
	}
}

func TestKeyNamesAreDistinctAndGroupsShareASlot(t *testing.T) {
	config := NewConfig()
	config.KeyCount, config.InstanceCount, config.GroupSize = 2000, 2, 10
	isUsed, first := make(map[string]bool), NewKeyspace(config, 7, 0)
	for instance := range config.InstanceCount {
		keyspace := NewKeyspace(config, 7, instance)
		for key := range uint32(50_000) {
			name := keyspace.AppendName(nil, key)
			if isUsed[string(name)] {
				t.Fatalf("name %q of key %d is used twice", name, key)
			}
			isUsed[string(name)] = true
			if key < 30 && base.ComputeSlot(name) != base.ComputeSlot(first.AppendName(nil, key-key%10)) {
				t.Fatalf("key %q is not in the slot of its group", name)
			}
		}
	}
}

func TestVerifyValueDetectsEveryChange(t *testing.T) {
	key, id := []byte("bench:1"), writeID{1, 2, 3}
	var verifier valueVerifier
	for _, byteCount := range []int{minValueBytes, 200} {
		value := appendValue(nil, key, id, byteCount)
		if found, isValid := verifier.verifyValue(key, value); !isValid || found != id || len(value) != byteCount {
			t.Fatalf("value of %d bytes gives %v, %t, expected %v", len(value), found, isValid, id)
		}
		if _, isValid := verifier.verifyValue([]byte("bench:2"), value); isValid {
			t.Error("the value is valid under another key")
		}
		for index := range value {
			_, isPrefixValid := verifier.verifyValue(key, value[:index])
			value[index] ^= 1
			if _, isValid := verifier.verifyValue(key, value); isValid || isPrefixValid {
				t.Errorf("a change or truncation at byte %d of %d is not detected", index, byteCount)
			}
			value[index] ^= 1
		}
	}
}

func TestSnapshotTimesAreCorrectedForClockOffset(t *testing.T) {
	origin := time.Now()
	for _, offset := range []time.Duration{0, 40 * time.Millisecond, -3 * time.Hour} {
		newRecord := func(requestTime, startDelay time.Duration) snapshotRecord {
			start := origin.Add(requestTime + startDelay + offset)
			attempt := Attempt{1, "", start, start.Add(5 * time.Millisecond), start.Add(6 * time.Millisecond), start.Add(500 * time.Millisecond)}
			return snapshotRecord{Snapshot{IsComplete: true, Attempts: []Attempt{attempt}}, requestTime, requestTime + startDelay + 502*time.Millisecond}
		}
		times := convertSnapshotTimes([]snapshotRecord{newRecord(time.Second, time.Millisecond), newRecord(2*time.Second, 700*time.Millisecond)}, origin)
		if barrier, expected := times[1].Barriers[0], 2705*time.Millisecond; (barrier - expected).Abs() > 2*time.Millisecond {
			t.Errorf("offset %v: barrier at %v, expected %v", offset, barrier, expected)
		}
	}
}

func TestFailuresRankSlowest(t *testing.T) {
	var histogram Histogram
	for index := range 100 {
		operation := history.Operation{EndTime: time.Second, Outcome: history.OutcomeSucceeded}
		if index < 2 {
			operation = history.Operation{EndTime: time.Microsecond, Outcome: history.OutcomeFailed}
		}
		histogram.Record(&operation)
	}
	encoded, err := json.Marshal(histogram.Summarize())
	var decoded Latency
	if err != nil || json.Unmarshal(encoded, &decoded) != nil || math.Round(float64(decoded.P50)) != 1000 || !math.IsInf(float64(decoded.P99), 1) {
		t.Fatalf("latency = %s, %v, expected a median of 1000 ms and a failed p99", encoded, err)
	}
}

// A generator that timed from the actual send would report one slow write here.
func TestOpenLoopChargesAStallToEveryDelayedWrite(t *testing.T) {
	const stallTime = 300 * time.Millisecond
	config := NewConfig()
	config.Rate, config.Warmup, config.QuietDuration, config.ChainCount = 1000, 0, 400*time.Millisecond, 0
	sendCount := 0
	target := Target{Send: func(batch *clusterclient.Batch, request *clusterclient.Request) {
		sendCount++
		if sendCount == 1 {
			time.Sleep(stallTime)
		}
		request.OnDone(batch, resp.Reply{Kind: resp.KindSimpleString}, nil)
	}}
	report, err := Run(t.Context(), config, Instance{}, target, func(string, ...any) {})
	if err != nil {
		t.Fatal(err)
	}
	if quiet := report.Writes.Quiet; quiet.Count != 400 || quiet.P50 < 99 || quiet.Max < 299 {
		t.Fatalf("quiet latency = %+v, expected 400 writes, a median of 100 ms or more and a maximum of 300 ms or more", quiet)
	}
}

func TestLocalSlotsKeepKeysInTheInstancesShare(t *testing.T) {
	config := NewConfig()
	config.KeyCount, config.InstanceCount, config.UsesLocalSlots, config.ChainCount = 40_000, 4, true, 0
	keyspace, isUsed := NewKeyspace(config, 7, 1), make(map[string]bool)
	for key := range uint32(20_000) {
		name := keyspace.AppendName(nil, key)
		if slot := base.ComputeSlot(name); slot < 4096 || slot >= 8192 || isUsed[string(name)] {
			t.Fatalf("key %q is in slot %d, expected an unused name in the slots 4096 to 8191", name, slot)
		}
		isUsed[string(name)] = true
	}
}

func TestRunEndsAtOnceWhenAnotherInstanceLeaves(t *testing.T) {
	config := NewConfig()
	config.Rate, config.QuietDuration, config.ChainCount, config.InstanceCount = 100, time.Hour, 0, 2
	address := fmt.Sprintf("127.0.0.1:%d", clustertest.ReservePorts(t, 2))
	leavingContext, leave := context.WithCancel(t.Context())
	target := Target{Send: func(batch *clusterclient.Batch, request *clusterclient.Request) {
		leave()
		request.OnDone(batch, resp.Reply{Kind: resp.KindSimpleString}, nil)
	}}
	go func() {
		_, _ = Run(leavingContext, config, Instance{Index: 1, HubAddress: address}, target, func(string, ...any) {})
	}()
	_, err := Run(clustertest.NewContext(t), config, Instance{HubAddress: address}, target, func(string, ...any) {})
	if err == nil || !strings.Contains(err.Error(), "instance 1 left the run") {
		t.Fatalf("error = %v, expected it to name instance 1", err)
	}
}

func TestSeedSnapshotHoldsEveryKey(t *testing.T) {
	config := NewConfig()
	config.KeyCount = 5000
	target, err := repository.Open(t.Context(), t.TempDir(), repository.Options{})
	if err == nil {
		defer target.Close()
		err = NewSeed(config).WriteSnapshot(t.Context(), target)
	}
	if err != nil {
		t.Fatal(err)
	}
	keyCount := 0
	scan, err := OpenSnapshot(t.Context(), target, repository.Latest)
	if err == nil {
		err = scan(t.Context(), 0, base.SlotCount, func(_, _ []byte) { keyCount++ })
	}
	if expected := config.KeyCount + NewSeed(config).CountCounters(); err != nil || keyCount != expected {
		t.Errorf("key count = %d, %v, expected %d", keyCount, err, expected)
	}
}
