package promises

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// statement has the fields of docs/snapshot-format.md that name the recovery points.
type statement struct {
	ClusterID    string `json:"cluster_id"`
	Number       int
	OldestNumber int `json:"oldest_number"`
	Runs         []struct{ Last struct{ Number int } }
	Manifest     struct {
		ID, Kind       string
		IsReplaced     bool      `json:"is_replaced"`
		CutTime        time.Time `json:"cut_time"`
		SequenceNumber int       `json:"sequence_number"`
	}
}

// listStatementPaths returns the newest statement of each cluster that matches pattern first.
func (c *cluster) listStatementPaths(pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(c.repository, "sequence", pattern, "*", "[0-9][0-9][0-9]"))
	return paths
}

func readStatement(path string) (decoded statement, err error) {
	contents, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(bytes.Split(contents, []byte("\n"))[1], &decoded)
	}
	return decoded, err
}

// isOnlySnapshot reports whether the cut was taken while recovery points were off.
func (s snapshot) isOnlySnapshot() bool {
	runs := s.Statement.Runs
	return s.Statement.Number > 0 && (len(runs) == 0 || runs[len(runs)-1].Last.Number != s.Statement.Number)
}

func (c *cluster) isExpired(point snapshot) bool {
	for _, path := range c.listStatementPaths(point.Statement.ClusterID) {
		if head, err := readStatement(path); err == nil {
			return head.OldestNumber > point.Statement.Number || point.isOnlySnapshot()
		}
	}
	return false
}

// buildSelector returns the arguments that name this cut: its id, or for a recovery point its cut time plus offset.
func (s snapshot) buildSelector(offset time.Duration) []string {
	if s.Statement.Number == 0 {
		return []string{s.ID}
	}
	return []string{"@" + s.Statement.Manifest.CutTime.Add(offset).Format(time.RFC3339Nano), "--source-cluster", s.Statement.ClusterID}
}

// dumpPoint reads point by its time. It returns nil if the point has expired, or after it has recorded a violation.
func (c *cluster) dumpPoint(r *record, point snapshot, offset time.Duration) map[string]string {
	result := c.runOffline(append([]string{"snapshot", "dump", "--prefix", r.Prefix}, point.buildSelector(offset)...)...)
	contents, err := decodeDump(result)
	if err == nil && strings.Contains(result.stderr, point.ID) {
		return contents
	}
	if !c.isExpired(point) {
		r.addViolation("recovery-point", "dump of %v, expected %s: %s: %v", point.buildSelector(offset), point.ID, result.stderr, err)
	}
	c.statistics.recordEvent("recovery point that expired before its dump", 0)
	return nil
}

// readPoint returns the cut of the statement at path, without its contents. isNew is set if that statement published it after start.
func (c *cluster) readPoint(path string, start time.Duration) (point snapshot, isNew bool) {
	decoded, err := readStatement(path)
	manifest := decoded.Manifest
	cutTime := manifest.CutTime.Sub(processStart)
	point = snapshot{ID: manifest.ID, Start: cutTime - *clockError, End: cutTime + *clockError, Statement: decoded}
	// A coordinator whose clock is wrong estimates the time from its peers, or uses its own.
	if period := c.wrongClockPeriod.Load(); period != nil && cutTime+time.Second > period[0] && cutTime < period[1] {
		point.Start, point.End = cutTime-time.Second, cutTime+time.Second
	}
	if c.wrongClockPeriod.Load() != nil && cutTime.Abs() > wrongClockOffset/2 {
		point.Start, point.End = start, getTime()
	}
	return point, err == nil && manifest.SequenceNumber == decoded.Number && point.Start >= start
}

// collectPoints adds every cut from now on to r.Points as soon as it is published, because it may soon expire.
// It finds none in a repository that is not a directory.
func (c *cluster) collectPoints(r *record) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var poller sync.WaitGroup
	var dumps errgroup.Group
	dumps.SetLimit(readerCount)
	start, isSeen := getTime(), map[string]bool{}
	for _, path := range c.listStatementPaths("*") {
		isSeen[path] = true
	}
	collect := func(path string) {
		point, isNew := c.readPoint(path, start)
		manifest := point.Statement.Manifest
		if !isNew || manifest.IsReplaced || manifest.Kind == "safety" {
			return
		}
		point.Contents = c.dumpPoint(r, point, 0)
		if point.Contents != nil {
			c.statistics.recordEvent("checked cut of the kind "+manifest.Kind, 0)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.Points = append(r.Points, point)
		}
	}
	poller.Go(func() {
		for isLast := false; !isLast; time.Sleep(200 * time.Millisecond) {
			isLast = ctx.Err() != nil
			for _, path := range slices.Backward(c.listStatementPaths("*")) {
				if !isSeen[path] {
					isSeen[path] = true
					dumps.Go(func() error { collect(path); return nil })
				}
			}
		}
	})
	return sync.OnceFunc(func() {
		cancel()
		poller.Wait()
		_ = dumps.Wait() // They record their errors as violations.
		slices.SortFunc(r.Points, func(a, b snapshot) int { return cmp.Compare(a.Start, b.Start) })
	})
}

// listDistinctPoints returns the last point of each run of points in which keys have the same values.
func (r *record) listDistinctPoints(keys ...string) (points []snapshot) {
	for index, point := range r.Points {
		if index+1 == len(r.Points) || slices.ContainsFunc(keys, func(key string) bool { return point.Contents[key] != r.Points[index+1].Contents[key] }) {
			points = append(points, point)
		}
	}
	return points
}

// checkStoredCuts reads the cuts of r again, after merges, deletions and collections: every listed snapshot, the oldest
// recovery point, and a sample of the others. It names each point by a time between its cut and the next.
func (c *cluster) checkStoredCuts(r *record) {
	var dumps errgroup.Group
	dumps.SetLimit(readerCount)
	listedIDs, isOldest := c.listSnapshotIDs(), true
	for index, point := range r.Points {
		if slices.Contains(listedIDs, point.ID) {
			dumps.Go(func() error {
				contents, err := c.dumpSnapshot(point.ID, r.Prefix)
				if err == nil || slices.Contains(c.listSnapshotIDs(), point.ID) {
					r.checkEqualContents(fmt.Sprintf("snapshot %s (error: %v)", point.ID, err), contents, point.Contents)
				}
				return nil
			})
		}
		if c.isExpired(point) || !isOldest && rand.N(len(r.Points)-index) >= verifiedSnapshotCount/2 {
			continue
		}
		isOldest = false
		offset := time.Duration(0)
		if index+1 < len(r.Points) && r.Points[index+1].Statement.Number == point.Statement.Number+1 && point.End-point.Start == 2**clockError {
			offset = r.Points[index+1].Start - point.Start - time.Nanosecond
		}
		dumps.Go(func() error {
			if contents := c.dumpPoint(r, point, offset); contents != nil {
				r.checkEqualContents("recovery point "+point.ID, contents, point.Contents)
			}
			return nil
		})
	}
	requireNoError(c.t, dumps.Wait())
}

// checkKeyHistory compares "snapshot changes" of an account and of a key that is often deleted with the last few points.
// faultNames has the faults of the round.
func (c *cluster) checkKeyHistory(w *workload, faultNames []string) {
	points := w.Points[max(0, len(w.Points)-6):]
	if len(points) < 2 {
		// After a crash of all servers, the cuts pause for longer than the load of a short round lasts.
		if !slices.ContainsFunc(faultNames, func(name string) bool { return strings.HasSuffix(name, "-all") }) {
			w.addViolation("key-history", "the round has %d recovery points, expected at least 2", len(points))
		}
		return
	}
	first, last := points[0].Statement, points[len(points)-1].Statement
	if first.ClusterID != last.ClusterID || slices.ContainsFunc(points, snapshot.isOnlySnapshot) || points[0].End-points[0].Start != 2**clockError {
		return
	}
	for _, key := range []string{w.formatKey("account", 0), w.formatKey("lasting", 0)} {
		result := c.runOffline("snapshot", "changes", key, "--source-cluster", last.ClusterID,
			"--from", first.Manifest.CutTime.Add(time.Nanosecond).Format(time.RFC3339Nano), "--to", last.Manifest.CutTime.Format(time.RFC3339Nano))
		if !c.isExpired(points[0]) {
			w.checkChanges(key, points, result)
		}
	}
}

func (r *record) checkChanges(key string, points []snapshot, result commandResult) {
	var actual, expected []string
	for index, point := range points[1:] {
		if value := point.Contents[key]; value != points[index].Contents[key] {
			expected = append(expected, fmt.Sprintln(point.Statement.Manifest.CutTime, value, value == ""))
		}
	}
	for line := range strings.Lines(result.stdout) {
		var change struct {
			CutTime time.Time `json:"cut_time"`
			Value   string
			Deleted bool
		}
		_ = json.Unmarshal([]byte(line), &change) // A malformed line matches no expected one.
		actual = append(actual, fmt.Sprintln(change.CutTime, change.Value, change.Deleted))
	}
	if result.exitCode != 0 || !slices.Equal(actual, expected) {
		r.addViolation("key-history", "the changes of %s are %+v, expected %q", key, result, expected)
	}
}

// updateOperations calls update for every recorded operation.
func (r *record) updateOperations(update func(*operation)) {
	updateAll := func(operations []operation) {
		for index := range operations {
			update(&operations[index])
		}
	}
	for _, table := range []map[string][]operation{r.Registers, r.Lists, r.Pairs, r.Drains, r.Extensions} {
		for _, operations := range table {
			updateAll(operations)
		}
	}
	for _, current := range r.Transfers {
		updateAll(current.Sends)
	}
	for _, current := range r.Tuples {
		updateAll(current.Operations)
		current.Operations = slices.DeleteFunc(current.Operations, func(o operation) bool { return o.Reply.isRefused() })
	}
	for _, group := range r.Bitmasks {
		for _, current := range group.Increments {
			update(&current.Send)
		}
	}
}

// truncateAtNewestPoint makes the newest point the final state, for a round whose cluster did not recover.
func (r *record) truncateAtNewestPoint() {
	newest := r.Points[len(r.Points)-1]
	r.Final, r.Snapshots = newest.Contents, nil
	r.Points = slices.DeleteFunc(r.Points, func(point snapshot) bool { return point.End > newest.End })
	r.updateOperations(func(current *operation) {
		if current.Start > newest.End {
			current.Reply = reply{Error: notSent}
		} else if current.End > newest.Start && !current.Reply.isRefused() {
			current.Reply = reply{Error: connectionLost}
		}
	})
	for key := range r.Drains {
		if r.Final[key] == "" {
			delete(r.Drains, key)
		}
	}
	for _, group := range r.Bitmasks {
		group.Reads = slices.DeleteFunc(group.Reads, func(read bitmaskRead) bool { return read.End > newest.Start })
	}
}
