package nodesim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/network/resp"
)

// scanPrefixes reads bounded ranges of keys that each cross-shard transaction sets to one value.
func scanPrefixes(r *round, random *rand.Rand) error {
	const keyCount, scanCount = 8, 20
	prefix := r.formatKey(scratchPrefix, fmt.Sprintf("{%d}", random.Uint64()))
	var keys []string
	for index := range keyCount {
		keys = append(keys, fmt.Sprint(prefix, index))
	}
	for range scanCount {
		id, writer := fmt.Sprint(random.Uint64()), drawElement(random, r.clients...)
		write := []string{"TXN", id}
		for _, key := range keys {
			write = append(write, "SET", key, id)
		}
		go writer.send(0, write...)
		time.Sleep(drawDuration(random, 100*time.Microsecond, 20*time.Millisecond))
		ordered, first := slices.Clone(keys), random.IntN(keyCount/2)
		command, last := []string{"PREFIXSCAN", prefix}, keyCount-1-random.IntN(keyCount/2-1)
		if random.IntN(2) == 0 {
			slices.Reverse(ordered)
			command = append(command, "REV")
		}
		command = append(command, "AFTER", ordered[first], "BEFORE", ordered[last])
		if received := drawElement(random, r.clients...).send(0, command...); received.isSuccess() && !isWholePage(received.Elements, ordered[first+1:last]) {
			return fmt.Errorf("%v = %v, expected no key, or the keys %v with one value", command, received.Reply, ordered[first+1:last])
		}
	}
	return nil
}

// isWholePage reports whether page, which alternates keys and values, is empty or has exactly expectedKeys with one value.
func isWholePage(page []resp.Reply, expectedKeys []string) bool {
	var keys, values []string
	for pair := range slices.Chunk(page, 2) {
		keys, values = append(keys, string(pair[0].Text)), append(values, string(pair[len(pair)-1].Text))
	}
	return len(page) == 0 || slices.Equal(keys, expectedKeys) && len(slices.Compact(values)) == 1
}
