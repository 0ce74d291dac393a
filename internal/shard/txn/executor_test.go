package txn

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestExecutorRunsEachInputOnceInOrderOnOneGoroutineAtATime(t *testing.T) {
	const producerCount, inputCount = 8, 2000
	for _, isClosedEarly := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var ownerCount, addedCount, runCount atomic.Int64
			e := newExecutor(func(inputs []input) {
				if count := ownerCount.Add(1); count != 1 {
					t.Errorf("%d goroutines run a batch, expected 1", count)
				}
				for _, next := range inputs {
					next.run()
				}
				runCount.Add(int64(len(inputs)))
				ownerCount.Add(-1)
			})
			stopped := make(chan struct{})
			stop := sync.OnceFunc(func() { close(stopped) })
			go func() {
				for {
					select {
					case <-e.wakeups:
						e.runOwned()
					case <-stopped:
						e.close()
						return
					}
				}
			}()
			for producer := range producerCount {
				go func() {
					expectedIndex, isInline := 0, producer%2 == 0
					for index := range inputCount {
						checkOrder := func() {
							if index != expectedIndex {
								t.Errorf("input %d ran, expected %d", index, expectedIndex)
							}
							expectedIndex++
							if isClosedEarly && index == inputCount/2 {
								stop()
							}
						}
						if e.addInput(input{run: checkOrder}, map[bool]int{false: 1, true: inputCount}[isInline]) {
							addedCount.Add(1)
						}
						if isInline {
							e.runIfIdle()
						}
					}
				}()
			}
			synctest.Wait()
			if runCount.Load() != addedCount.Load() || (!isClosedEarly && runCount.Load() != producerCount*inputCount) {
				t.Errorf("isClosedEarly = %t: %d of %d added inputs ran", isClosedEarly, runCount.Load(), addedCount.Load())
			}
			stop()
		})
	}
}
