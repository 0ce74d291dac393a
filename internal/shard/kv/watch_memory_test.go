package kv

import (
	"errors"
	"fmt"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/memory"
)

func TestWatchesStayWithinTheirMemory(t *testing.T) {
	h := newTestHost(t)
	h.config.IntentMemory = memory.NewAccount(1 << 20)
	var keys [][]byte
	for number := range 2000 {
		keys = append(keys, fmt.Append(nil, "{a}", number))
	}
	first, firstErr := h.AddWatch(testGroup, keys, nil)
	_, secondErr := h.AddWatch(testGroup, keys, nil)
	h.mustExecute(encodeNumberCommand(commandUnwatch, first.sequence))
	if _, thirdErr := h.AddWatch(testGroup, keys, nil); firstErr != nil || !errors.Is(secondErr, errWatchMemoryFull) || thirdErr != nil {
		t.Errorf("errors = %v, %v, %v, expected only the second WATCH to be refused", firstErr, secondErr, thirdErr)
	}
}

func TestAnyCommandDropsTheWatchesOfAnEarlierTerm(t *testing.T) {
	runInBothVersions(t, "1", "0", func(p *replicaPair, expected string) {
		p.startWatch("a")
		p.term++
		p.expect("OK", newSet("b", "1", 0, 0))
		if actual := fmt.Sprint(len(p.leader.watches.bySequence)); actual != expected {
			p.t.Errorf("watch count = %s, expected %s", actual, expected)
		}
	})
}
