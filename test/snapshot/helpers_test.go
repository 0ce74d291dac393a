// Package snapshot_test takes, fails and deletes snapshots in clusters of real processes.
package snapshot_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

type testCluster struct {
	*clustertest.Cluster
	t *testing.T
}

// startCluster turns the schedule off, because a test can run on the hour.
func startCluster(t *testing.T, options devcluster.Options) testCluster {
	c := testCluster{clustertest.Start(t, options, "faults"), t}
	c.MustRunAdmin("snapshot", "schedule", "--interval", "0")
	return c
}

// startClusterWithoutPoints is for tests that need each snapshot to upload its own changes.
func startClusterWithoutPoints(t *testing.T, options devcluster.Options) testCluster {
	c := startCluster(t, options)
	c.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0")
	return c
}

// writeWrapper returns the path of a script that runs shellCommand in directory, and then the binary.
func writeWrapper(t *testing.T, directory, shellCommand string) string {
	path := filepath.Join(directory, "stillpoint")
	script := fmt.Sprintf("#!/bin/sh\ncd '%s'\n%s\nexec '%s' \"$@\"\n", directory, shellCommand, clustertest.BuildBinary(t, "faults"))
	// No child of a parallel test may inherit the open file, or running it fails with ETXTBSY.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	if err := os.WriteFile(path, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	return path
}

func (c testCluster) newAdminClient(nodes ...*devcluster.Node) *admin.Client {
	client, err := c.NewAdminClient(nodes...)
	c.Must(err)
	c.t.Cleanup(client.Close)
	return client
}

// waitUntilTriggered waits until node has reached the point, or until one of alternatives is true.
// It reports whether the point was reached. A node that has exited counts as killed at the point.
func (c testCluster) waitUntilTriggered(node *devcluster.Node, pointName string, alternatives ...func() bool) (isTriggered bool) {
	c.t.Helper()
	client := c.newAdminClient(node)
	clustertest.WaitUntil(c.t, func() error {
		isOver := slices.ContainsFunc(alternatives, func(isTrue func() bool) bool { return isTrue() })
		ctx, cancel := context.WithTimeout(c.t.Context(), 200*time.Millisecond)
		defer cancel()
		report, err := admin.GetFaults.Call(ctx, client, admin.Empty{})
		isTriggered = !node.IsRunning() || report.TriggerCounts[pointName] > 0
		if isTriggered || isOver && err == nil {
			return nil
		}
		return errors.Join(fmt.Errorf("node %d has not reached %s", node.ID(), pointName), err)
	})
	return isTriggered
}

func (c testCluster) waitForExit(node *devcluster.Node) {
	c.t.Helper()
	select {
	case <-node.Exited():
	case <-clustertest.NewContext(c.t).Done():
		c.t.Fatalf("node %d did not reach the point that kills it", node.ID())
	}
}

// listMembers returns the nodes other than the coordinator that lead shards, by ascending id.
func (c testCluster) listMembers() (members []*devcluster.Node) {
	status := c.MustGetStatus()
	for _, node := range status.Nodes {
		if node.ID != status.Coordinator && node.LeaderCount > 0 && node.State == "UP" {
			members = append(members, c.FindNode(node.ID))
		}
	}
	return members
}

// writeKeys sets keyCount keys, from key:firstIndex on, to value.
func (c testCluster) writeKeys(firstIndex, keyCount int, value string) {
	c.t.Helper()
	ctx, client := clustertest.NewContext(c.t), c.NewClient()
	clustertest.WaitUntil(c.t, func() error {
		_, err := client.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
			for index := range keyCount {
				pipeline.Set(ctx, fmt.Sprint("key:", firstIndex+index), value, 0)
			}
			return nil
		})
		return err
	})
}

// startSnapshot requests a snapshot and returns a function that waits for the outcome.
func (c testCluster) startSnapshot(maxAttempts int) (wait func() catalog.Outcome) {
	ctx, client, done := clustertest.NewContext(c.t), c.newAdminClient(), make(chan struct{})
	var response snapshot.CreateResponse
	var err error
	go func() {
		defer close(done)
		response, err = snapshot.Create(ctx, client, snapshot.CreateOptions{MaxAttempts: maxAttempts})
	}()
	return func() catalog.Outcome {
		c.t.Helper()
		<-done
		c.Must(err)
		return response.Outcome
	}
}

func (c testCluster) getHistory() []catalog.Attempt {
	c.t.Helper()
	attempts, err := snapshot.GetHistory(clustertest.NewContext(c.t), c.newAdminClient())
	c.Must(err)
	return attempts
}

func (c testCluster) listSnapshots() (ids []string) {
	c.t.Helper()
	for _, entry := range clustertest.DecodeJSON[[]struct{ ID string }](c.t, c.MustRun("snapshot", "list", "--repository", c.Repository, "--json")) {
		ids = append(ids, entry.ID)
	}
	return ids
}

func (c testCluster) expectListed(expected ...string) {
	c.t.Helper()
	if listed := c.listSnapshots(); !slices.Equal(listed, expected) {
		c.t.Fatalf("listed snapshots = %v, expected %v", listed, expected)
	}
}

// expectCommandError runs an admin command that must exit with exitCode and mention fragment.
func (c testCluster) expectCommandError(exitCode int, fragment string, arguments ...string) {
	c.t.Helper()
	_, err := c.RunAdmin(clustertest.NewContext(c.t), arguments...)
	if commandErr, isExit := errors.AsType[*devcluster.CommandError](err); !isExit || commandErr.ExitCode != exitCode || !strings.Contains(commandErr.Stderr, fragment) {
		c.t.Fatalf("%v = %v, expected exit status %d with %q", arguments, err, exitCode, fragment)
	}
}

// listFiles returns the size of each file below directory, by relative path.
func listFiles(directory string) map[string]int64 {
	sizes := map[string]int64{}
	// Files disappear during the walk, and the directory may not exist.
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, _ error) error {
		if info, err := os.Stat(path); err == nil && !entry.IsDir() {
			sizes[path[len(directory)+1:]] = info.Size()
		}
		return nil
	})
	return sizes
}

func sumSizes(sizes map[string]int64) (total int64) {
	for _, size := range sizes {
		total += size
	}
	return total
}

func (c testCluster) checkNoPins() error {
	for _, node := range c.Nodes() {
		if pinCount, err := node.ReadMetric(c.t.Context(), "stillpoint_storage_pins"); node.IsRunning() && (err != nil || pinCount != 0) {
			return fmt.Errorf("node %d has %v pins: %w", node.ID(), pinCount, err)
		}
	}
	return nil
}

// waitUntilReclaimed waits until no running node has a pin, and no FAILED attempt a file below directory.
func (c testCluster) waitUntilReclaimed(directory string) {
	c.t.Helper()
	attempts := c.getHistory()
	clustertest.WaitUntil(c.t, func() error {
		for path := range listFiles(directory) {
			if slices.ContainsFunc(attempts, func(attempt catalog.Attempt) bool {
				return attempt.State == catalog.StateFailed && strings.Contains(path, attempt.ID)
			}) {
				return fmt.Errorf("%s belongs to a FAILED attempt", path)
			}
		}
		return c.checkNoPins()
	})
}

// expectAllOrNothing checks P3: the repository lists exactly the attempts that the catalog calls
// COMPLETE, and nothing remains of the others.
func (c testCluster) expectAllOrNothing() {
	c.t.Helper()
	var completeIDs []string
	for _, attempt := range c.getHistory() {
		if attempt.State == catalog.StateComplete {
			completeIDs = append(completeIDs, attempt.ID)
		} else if _, err := c.VerifySnapshot(clustertest.NewContext(c.t), attempt.ID); err == nil || attempt.State != catalog.StateFailed || attempt.Reason == "" {
			c.t.Errorf("attempt %s is %s with reason %q and verify returns %v, expected FAILED with a reason and an error", attempt.ID, attempt.State, attempt.Reason, err)
		}
	}
	c.expectListed(completeIDs...)
	c.waitUntilReclaimed(c.Repository)
}
