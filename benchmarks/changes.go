package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

const (
	// revertKeysPerSecond is the default of `revert --keys-per-second`, which bounds its duration from below.
	revertKeysPerSecond = 25_000
	feedFollowDuration  = 20 * time.Second
	servedKeyCount      = 1000
)

var changedKeyCount = flag.Int("changed-keys", 1_000_000, "number of keys that differ between the two snapshots of the changes/ scenarios")

func listChangeScenarios() []scenario {
	return []scenario{
		{"changes/feed-and-serve", withChangedKeys(func(t *trial, s system, fromID, toID string) error {
			return errors.Join(t.measureFeed(s, fromID, toID), t.measureServe(s, toID))
		})},
		{"changes/revert", withChangedKeys((*trial).measureRevert)},
	}
}

// withChangedKeys calls measure with two snapshots, between which -changed-keys keys were overwritten.
func withChangedKeys(measure func(t *trial, s system, fromID, toID string) error) func(*trial) error {
	return func(t *trial) error {
		return t.withStillpoint(smallCluster, clusterclient.Options{}, func(s system) error {
			var ids [2]string
			for version := range ids {
				if err := t.importKeys(s, *changedKeyCount, version); err != nil {
					return err
				}
				snapshot, err := s.CreateSnapshot(t.ctx)
				if err != nil {
					return err
				}
				ids[version] = snapshot.ID
			}
			return measure(t, s, ids[0], ids[1])
		})
	}
}

// importKeys sets each key:N with N below keyCount to formatImportedValue(N + version).
func (t *trial) importKeys(s system, keyCount, version int) error {
	var lines []byte
	for index := range keyCount {
		lines = fmt.Appendf(lines, "{\"key\":\"key:%d\",\"value\":%q}\n", index, formatImportedValue(index+version))
	}
	path := filepath.Join(t.directory, "keys.jsonl")
	if err := os.WriteFile(path, lines, 0o600); err != nil {
		return err
	}
	_, err := s.RunAdmin(t.ctx, "import", path)
	return err
}

func formatImportedValue(number int) string { return fmt.Sprintf("%050d", number) }

// runFeed calls handleLine with each line of `feed`, until the command exits or ctx ends.
func (t *trial) runFeed(ctx context.Context, s system, handleLine func(processID int, line []byte) error, arguments ...string) error {
	command := exec.CommandContext(ctx, t.binary, append([]string{"feed", "--repository", s.Repository}, arguments...)...)
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := devcluster.StartProcess(command); err != nil {
		return err
	}
	for lines := bufio.NewScanner(output); lines.Scan(); {
		err = errors.Join(err, handleLine(command.Process.Pid, lines.Bytes()))
	}
	if waitErr := command.Wait(); ctx.Err() == nil {
		return errors.Join(err, waitErr)
	}
	return err
}

func (t *trial) measureFeed(s system, fromID, toID string) error {
	var lineCount int
	var peakMebibytes float64
	startTime := time.Now()
	err := t.runFeed(t.ctx, s, func(processID int, line []byte) error {
		if bytes.HasPrefix(line, []byte(`{"type":"set"`)) {
			if lineCount++; lineCount%10_000 == 0 {
				mebibytes, _ := readPeakMemory(processID) // zero once the process has exited
				peakMebibytes = max(peakMebibytes, mebibytes)
			}
		}
		return nil
	}, "--from", fromID, "--to", toID)
	if err != nil || lineCount < *changedKeyCount {
		return errors.Join(err, fmt.Errorf("feed wrote %d set lines, expected at least %d", lineCount, *changedKeyCount))
	}
	t.record("feed_keys/s", float64(*changedKeyCount)/time.Since(startTime).Seconds())
	t.record("feed_rss_MiB", peakMebibytes)
	return nil
}

// measureServe times `snapshot serve` from its start to its first reply, and then reads servedKeyCount keys twice.
func (t *trial) measureServe(s system, id string) error {
	listener, err := new(net.ListenConfig).Listen(t.ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	address := listener.Addr().String()
	var server processSet
	defer server.killAll()
	startTime := time.Now()
	if err := errors.Join(listener.Close(), server.start(t.directory, t.binary, "snapshot", "serve", id, "--repository", s.Repository, "--client-address", address)); err != nil {
		return err
	}
	var socket net.Conn
	for socket == nil {
		if err := syncutil.Sleep(t.ctx, time.Millisecond); err != nil {
			return err
		}
		socket, _ = new(net.Dialer).DialContext(t.ctx, "tcp", address) // refused until the server listens
	}
	defer func() { _ = socket.Close() }()
	reader := resp.NewReplyReader(socket)
	for _, pass := range []struct {
		name     string
		keyCount int
	}{{"serve_first_reply_ms", 1}, {"serve_new_key_mean_ms", servedKeyCount}, {"serve_repeated_mean_ms", servedKeyCount}} {
		for index := range pass.keyCount {
			number := index * (*changedKeyCount / servedKeyCount)
			if _, err := socket.Write(resp.AppendCommand(nil, "GET", "key:"+strconv.Itoa(number))); err != nil {
				return err
			}
			if reply, err := reader.ReadReply(); err != nil || string(reply.Text) != formatImportedValue(number+1) {
				return errors.Join(err, fmt.Errorf("key:%d is %q, expected %q", number, reply.Text, formatImportedValue(number+1)))
			}
		}
		t.record(pass.name, time.Since(startTime).Seconds()*1e3/float64(pass.keyCount))
		startTime = time.Now()
	}
	return nil
}

// measureRevert compares the p99 of payments before and during `revert`. Before it, `feed` follows the payments.
func (t *trial) measureRevert(s system, fromID, toID string) error {
	runPayments := func(name string, duration time.Duration) error {
		config := newCheckpointLoad(smallCluster, duration)
		config.KeyPrefix = name + ":"
		report, err := t.runLoad(config, s.target)
		if err == nil {
			t.record(name+"_p99_ms", float64(report.Writes.All.P99))
		}
		return err
	}
	var group errgroup.Group
	var maxDelay, duration time.Duration
	group.Go(func() (err error) { maxDelay, err = t.followFeed(s, toID); return err })
	if err := errors.Join(runPayments("before", feedFollowDuration), group.Wait()); err != nil {
		return err
	}
	t.record("cut_to_feed_max_s", maxDelay.Seconds())
	group.Go(func() (err error) { duration, err = t.timeRevert(s, fromID, toID); return err })
	if err := errors.Join(runPayments("during", time.Duration(*changedKeyCount)*time.Second/revertKeysPerSecond), group.Wait()); err != nil {
		return err
	}
	t.record("revert_s", duration.Seconds())
	return nil
}

// followFeed returns the longest time from a cut to its line in feedFollowDuration. That includes the cut's export.
func (t *trial) followFeed(s system, fromID string) (maxDelay time.Duration, err error) {
	ctx, cancel := context.WithTimeout(t.ctx, feedFollowDuration)
	defer cancel()
	err = t.runFeed(ctx, s, func(_ int, line []byte) error {
		if !bytes.HasPrefix(line, []byte(`{"type":"cut"`)) {
			return nil
		}
		var cut devcluster.Snapshot
		err := json.Unmarshal(line, &cut)
		maxDelay = max(maxDelay, time.Since(cut.CutTime))
		return err
	}, "--from", fromID, "--follow")
	if maxDelay == 0 {
		return 0, errors.Join(err, fmt.Errorf("feed wrote no cut line in %v", feedFollowDuration))
	}
	return maxDelay, err
}

func (t *trial) timeRevert(s system, fromID, toID string) (time.Duration, error) {
	startTime := time.Now()
	output, err := s.RunAdmin(t.ctx, "revert", "--from", fromID, "--to", toID, "--prefix", "key:", "--yes", "--json")
	var summary struct {
		RevertedKeyCount int `json:"reverted_key_count"`
	}
	if err := errors.Join(err, json.Unmarshal(output, &summary)); err != nil || summary.RevertedKeyCount != *changedKeyCount {
		return 0, errors.Join(err, fmt.Errorf("revert changed %d keys, expected %d", summary.RevertedKeyCount, *changedKeyCount))
	}
	return time.Since(startTime), nil
}
