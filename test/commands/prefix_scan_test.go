package commands

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestPrefixScanMatchesASortedMapInOnePipeline(t *testing.T) {
	t.Parallel()
	client := dialNode(t, clustertest.Start(t, devcluster.Options{NodeCount: 1}).Nodes()[0])
	random, values := rand.New(rand.NewPCG(1, 0)), map[string]string{}
	generateKey := func(maxLength int) string {
		key := []string{"{a}", "{a}", "x{a}", "{b}"}[random.IntN(4)]
		for range random.IntN(maxLength + 1) {
			key += []string{"\x00", "a", "b", "\xff"}[random.IntN(4)]
		}
		return key
	}
	var commands, expected []string
	for index := range 400 {
		key, value := generateKey(3), strconv.Itoa(index)
		values[key] = value
		write := []string{"SET " + key + " " + value, "TXN " + value + " SET " + key + " " + value, "TXN " + value + " DEL " + key}[index%3]
		if index%3 == 2 {
			delete(values, key)
		}
		prefix, after, count, direction := generateKey(1), generateKey(2), 1+random.IntN(8), 1
		scan, keys := fmt.Sprint("PREFIXSCAN ", prefix, " COUNT ", count), slices.Sorted(maps.Keys(values))
		if random.IntN(2) == 0 {
			scan, direction = scan+" rev", -1
			slices.Reverse(keys)
		}
		if random.IntN(2) == 0 {
			scan += " AFTER " + after
			keys = slices.DeleteFunc(keys, func(key string) bool { return strings.Compare(key, after) != direction })
		}
		formatPage := func() string {
			var pairs []string
			for _, key := range keys {
				if strings.HasPrefix(key, prefix) && len(pairs) < count {
					pairs = append(pairs, fmt.Sprintf("%q %q", key, values[key]))
				}
			}
			return "*[" + strings.Join(pairs, " ") + "]"
		}
		commands, expected = append(commands, write, scan), append(expected, "+OK", formatPage())
		keys = slices.DeleteFunc(keys, func(listed string) bool { return strings.Compare(key, listed) != direction })
		commands, expected = append(commands, scan+" BEFORE "+key), append(expected, formatPage())
	}
	for index, reply := range client.runPipeline(commands...) {
		if reply.String() != expected[index] {
			t.Fatalf("reply %d to %q = %s, expected %s", index, commands[index], reply, expected[index])
		}
	}

	for _, command := range []string{"PREFIXSCAN acct", "PREFIXSCAN {acct", "PREFIXSCAN {}{a}", "PREFIXSCAN {a} COUNT 0", "PREFIXSCAN {a} AFTER", "PREFIXSCAN {a} BEFORE", "PREFIXSCAN {a} BEFORE a BEFORE b", "PREFIXSCAN {a} COUNT 1 COUNT 2"} {
		client.expectReply(command, "-ERR")
	}
	for range 5 {
		client.expectReply("SET {c}due 1 PX 5", "+OK")
		time.Sleep(10 * time.Millisecond)
		client.expectReply("PREFIXSCAN {c}", "*[]")
	}
	for index := range 17 {
		clustertest.WaitUntil(t, func() error {
			return client.checkReply(fmt.Sprint("SET {c}", index, " ", strings.Repeat("v", 4<<20)), "+OK")
		})
	}
	client.expectReply("PREFIXSCAN {c}", "-ERR reply exceeds the limit of 64 MiB")
	client.expectReply("PREFIXSCAN {c} COUNT 2", `*["{c}0" "vvv`)
}

func TestPrefixScanSeesWholeTransactions(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	client := cluster.NewClient()
	const writerCount, transferCount = 4, 40
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for index := range transferCount {
				entry := fmt.Sprintf("{shop}entry:%d:%d", writer, index)
				var page []string
				err := devcluster.WaitUntil(clustertest.NewContext(t), func() (err error) {
					err = client.Do(t.Context(), "TXN", entry[6:], "INCRBY", writer, -1, "INCRBY", "{shop}balance", 1, "SET", entry, 1).Err()
					if err == nil {
						page, err = client.Do(t.Context(), "PREFIXSCAN", "{shop}", "COUNT", 1000).StringSlice()
					}
					return err
				})
				if err != nil || !slices.Contains(page, entry) || page[1] != strconv.Itoa(len(page)/2-1) {
					t.Errorf("after %s, PREFIXSCAN = %q, %v, expected that entry, and a balance that counts all entries", entry, page, err)
					return
				}
			}
		})
	}
	writers.Wait()
}
