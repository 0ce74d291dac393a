package nodesim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/tooling/batchclient"
	"github.com/lirawell/stillpoint/internal/tooling/revert"
)

// revertedKey has the successive values of a key, of which "" is none. A key with a later value is a conflict.
type revertedKey struct{ name, good, bad, later string }

// revertBadWrites reverts changed, deleted and created keys during faults and commands, while a client writes some of them again.
func revertBadWrites(r *round, random *rand.Rand) error {
	prefix := r.formatKey(scratchPrefix, "revert:")
	var keys []revertedKey
	for index := range 40 {
		key := drawElement(random, revertedKey{good: "good", bad: "bad"}, revertedKey{good: "good"}, revertedKey{bad: "bad"})
		key.name, key.later = fmt.Sprint(prefix, index), drawElement(random, "", "", "later")
		keys = append(keys, key)
	}
	if err := r.site.repair(); err != nil {
		return err
	}
	from, fromErr := r.writeCut(keys, func(key revertedKey) string { return key.good })
	to, toErr := r.writeCut(keys, func(key revertedKey) string { return key.bad })
	if err := errors.Join(fromErr, toErr); err != nil {
		return err
	}
	var writers sync.WaitGroup
	for index, key := range keys {
		if delay := drawDuration(random, time.Millisecond, 6*time.Second); key.later != "" {
			writers.Go(func() {
				time.Sleep(delay)
				if !r.clients[0].send(requestTimeout, "TXN", key.name, "SET", key.name, key.later).isSuccess() {
					keys[index].name = "" // Its value is unknown.
				}
			})
		}
	}
	actions := r.startActions(random, faultGoroutineCount, 1)
	time.Sleep(drawDuration(random, time.Millisecond, 3*time.Second))
	revertErr := r.runRevert(from, to, prefix)
	writers.Wait()
	actions.Wait()
	if err := r.site.repair(); err != nil {
		return err
	}
	return r.checkRevertedKeys(keys, revertErr == nil)
}

// writeCut gives keys their values, and opens a snapshot that has them.
func (r *round) writeCut(keys []revertedKey, getValue func(revertedKey) string) (*contents.Snapshot, error) {
	command := []string{"TXN", r.formatKey(scratchPrefix, rand.Uint64())}
	for _, key := range keys {
		if value := getValue(key); value == "" {
			command = append(command, "DEL", key.name)
		} else {
			command = append(command, "SET", key.name, value)
		}
	}
	if _, err := r.clients[0].execute(command...); err != nil {
		return nil, err
	}
	taken, err := r.requireSnapshot()
	if err != nil {
		return nil, err
	}
	return contents.OpenManifest(r.ctx, r.auditor.source, taken.Manifest)
}

func (r *round) runRevert(from, to *contents.Snapshot, prefix string) error {
	options := redis.ClusterOptions{Addrs: listAddresses(r.site.listMachines(), clientPort), Dialer: r.site.network.NewSockets(operatorHost).Dial}
	client := batchclient.New(options, to.Manifest.ShardCount, "revert")
	defer client.Close()
	result, err := revert.RevertKeys(r.ctx, client, revert.Options{
		From: from, To: to, Selection: contents.ScanOptions{Prefixes: [][]byte{[]byte(prefix)}}, KeysPerSecond: 10, ReportProgress: func(*revert.Result) {},
	})
	r.Trace.Info("finished a revert", "result", result, "error", err)
	return err
}

func (r *round) checkRevertedKeys(keys []revertedKey, hasSucceeded bool) error {
	for _, key := range keys {
		if key.name == "" {
			continue
		}
		reply, err := r.clients[0].execute("GET", key.name)
		if err != nil {
			return err
		}
		value, expected := string(reply.Text), key.good
		if key.later != "" {
			expected = key.later
		}
		if isUnfinished := !hasSucceeded && key.later == "" && value == key.bad; value != expected && !isUnfinished {
			return fmt.Errorf("after a revert, key %+v has the value %q, expected %q", key, value, expected)
		}
	}
	return nil
}
