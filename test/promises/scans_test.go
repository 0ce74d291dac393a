package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

// scanRetryCount bounds the failed calls of one scan, after which it is abandoned.
const scanRetryCount = 200

// scanKeys adds the keys of one full scan to counts. It repeats a failed call with the same cursor.
// With an empty address, each call is routed by its cursor.
func (w *workload) scanKeys(c *client, name, address, pattern string, counts map[string]int) (isComplete bool) {
	for cursor, failureCount := "0", 0; failureCount < scanRetryCount; {
		target := address
		if target == "" {
			target = c.getAddress(cursor)
		}
		page := c.sendTo(target, cursor, []string{name, cursor, "MATCH", pattern, "COUNT", "2000"})[0]
		if !isExpectedReply(page) {
			w.addViolation("error-reply", "%s %s at %s: %s", name, cursor, formatTime(getTime()), page.Error)
			return false
		}
		time.Sleep(rand.N(20 * time.Millisecond))
		if page.Error != "" {
			failureCount++
			continue
		}
		for _, element := range page.Elements[1].Elements {
			counts[element.Text]++
		}
		cursor = page.Elements[0].Text
		if cursor == "0" {
			return true
		}
	}
	return false
}

// stepClusterScan lists the journal keys with CLUSTERSCAN, or with a SCAN of every node.
func (w *workload) stepClusterScan(c *client) {
	var expected []string
	w.mutex.Lock()
	for _, current := range w.Transfers {
		if slices.ContainsFunc(current.Sends, func(send operation) bool { return send.Reply.Text == "OK" }) {
			expected = append(expected, current.getJournalKey())
		}
	}
	w.mutex.Unlock()
	name, addresses, counts, start := "SCAN", c.addresses, map[string]int{}, getTime()
	if rand.N(2) == 0 {
		name, addresses = "CLUSTERSCAN", []string{""}
	}
	for _, index := range rand.Perm(len(addresses)) {
		if !w.scanKeys(c, name, addresses[index], w.Prefix+"*:journal", counts) {
			return
		}
	}
	w.cluster.statistics.recordEvent(name+" of the whole cluster", getTime()-start)
	w.checkClusterScan(name, start, expected, counts)
}

func (r *record) checkClusterScan(name string, start time.Duration, expected []string, counts map[string]int) {
	wrong := slices.DeleteFunc(slices.Clone(expected), func(key string) bool { return counts[key] == 1 || counts[key] > 1 && name == "SCAN" })
	if len(wrong) > 0 {
		r.addViolation("cluster-scan", "%s from %s to %s is wrong for %d of %d keys; it returned %s, of shard %d, %d times",
			name, formatTime(start), formatTime(getTime()), len(wrong), len(expected), wrong[0], computeShardID(wrong[0]), counts[wrong[0]])
	}
}

// sumKeyCounts returns the sum of DBSIZE over the nodes that answer.
func sumKeyCounts(c *client) (keyCount int) {
	for _, address := range c.addresses {
		count, _ := strconv.Atoi(c.sendTo(address, "", []string{"DBSIZE"})[0].Text)
		keyCount += count
	}
	return keyCount
}

// checkKeyCount compares DBSIZE, which reuses the counts of its calls during the round, with a scan. They differ while leaderships move.
func (c *cluster) checkKeyCount(w *workload) {
	reader := c.createClient(time.Minute)
	defer reader.closeConnections()
	c.waitUntil("DBSIZE agrees with CLUSTERSCAN", func() error {
		counts := map[string]int{}
		isComplete, keyCount := w.scanKeys(reader, "CLUSTERSCAN", "", "*", counts), sumKeyCounts(reader)
		c.statistics.recordEvent(fmt.Sprint("DBSIZE agrees with a scan: ", keyCount == len(counts)), 0)
		if !isComplete || keyCount != len(counts) {
			return fmt.Errorf("the sum of DBSIZE is %d, expected %d", keyCount, len(counts))
		}
		return nil
	})
}
