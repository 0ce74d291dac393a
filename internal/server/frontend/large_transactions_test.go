package frontend

import (
	"fmt"
	"testing"
	"testing/synctest"
)

func TestLargeTransactionsWaitForEachOtherWhileSmallOnesStart(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		const valueBytes = 3 << 20
		const runningCount = testMemoryBytes / largeTransactionDivisor / valueBytes
		sendTransaction := func(number int, value string) *testClient {
			client := f.connect().send(fmt.Sprintf("TXN id%d SET key%[1]d %s", number, value))
			synctest.Wait()
			return client
		}
		f.store.hold()
		var clients []*testClient
		for number := range runningCount {
			clients = append(clients, sendTransaction(number, largeValue[:valueBytes]))
		}
		refused := sendTransaction(runningCount, largeValue[:valueBytes])
		f.expectHeld(runningCount)
		refused.expect("-TRYAGAIN")
		clients = append(clients, sendTransaction(runningCount+1, largeValue[:valueBytes]), sendTransaction(runningCount+2, "small"))
		f.expectHeld(runningCount + 1)
		f.store.release()
		for _, client := range clients {
			client.expect("+OK")
		}
		if usedBytes := f.server.largeTransactions.GetUsedBytes(); usedBytes != 0 {
			t.Errorf("reserved bytes after all replies = %d, expected 0", usedBytes)
		}
	})
}
