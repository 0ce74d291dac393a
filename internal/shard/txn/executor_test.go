package txn

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// Each input of the first executor adds one to its sibling, as a handover does.
func TestExecutorsRunEachInputOnceInOrderOnOneGoroutineAtATime(t *testing.T) {
	const producerCount, inputCount = 8, 2000
	for _, isClosedEarly := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var addedCount, runCount atomic.Int64
			newBatchFunction := func() func([]input) {
				var ownerCount atomic.Int64
				return func(inputs []input) {
					if count := ownerCount.Add(1); count != 1 {
						t.Errorf("%d goroutines run a batch, expected 1", count)
					}
					for _, next := range inputs {
						next.run()
					}
					runCount.Add(int64(len(inputs)))
					ownerCount.Add(-1)
				}
			}
			addInput := func(target *executor, wakeCount int, run func()) {
				if target.addInput(input{run: run}, wakeCount) {
					addedCount.Add(1)
				}
			}
			first, second := newExecutors(newBatchFunction(), newBatchFunction())
			go first.serveWakeups()
			go second.serveWakeups()
			closeExecutors := sync.OnceFunc(func() {
				first.close()
				second.close()
				close(first.wakeups)
			})
			defer closeExecutors()
			for producer := range producerCount {
				go func() {
					expectedIndex, isInline := 0, producer%2 == 0
					for index := range inputCount {
						checkOrder := func() {
							if index != expectedIndex {
								t.Errorf("input %d ran, expected %d", index, expectedIndex)
							}
							expectedIndex++
						}
						addInput(first, map[bool]int{false: 1, true: noWakeup}[isInline], func() { addInput(second, noWakeup, checkOrder) })
						if isInline {
							first.runIfIdle()
						}
						if isClosedEarly && producer == 0 && index == inputCount/2 {
							closeExecutors()
						}
					}
				}()
			}
			synctest.Wait()
			if runCount.Load() != addedCount.Load() || (!isClosedEarly && runCount.Load() != 2*producerCount*inputCount) {
				t.Errorf("isClosedEarly = %t: %d of %d added inputs ran", isClosedEarly, runCount.Load(), addedCount.Load())
			}
		})
	}
}
