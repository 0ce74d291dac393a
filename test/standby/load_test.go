package standby

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

const accountCount = 20

// transfer is an acknowledged transaction, which has moved 1 between two accounts and set the key id.
type transfer struct {
	id                  string
	site                *testSite
	sendTime, replyTime time.Time
}

// transferLoad sends transfers to all its sites at all times, whatever their roles.
type transferLoad struct {
	t         *testing.T
	mutex     sync.Mutex
	transfers []transfer
}

func startLoad(t *testing.T, sites ...*testSite) *transferLoad {
	load := &transferLoad{t: t}
	var writers sync.WaitGroup
	for _, target := range slices.Repeat(sites, 2) {
		client := target.NewClient(func(options *redis.ClusterOptions) { options.MaxRedirects = 2 })
		writers.Go(func() { load.sendTransfers(t.Context(), target, client) })
	}
	t.Cleanup(writers.Wait)
	return load
}

func (l *transferLoad) sendTransfers(ctx context.Context, target *testSite, client *redis.ClusterClient) {
	for index := 0; syncutil.Sleep(ctx, 10*time.Millisecond) == nil; index++ {
		sent := transfer{id: rand.Text(), site: target, sendTime: time.Now()}
		payer, payee := fmt.Sprint("account:", index%accountCount), fmt.Sprint("account:", (index+7)%accountCount)
		if client.Do(ctx, "TXN", sent.id, "INCRBY", payer, -1, "INCRBY", payee, 1, "SET", sent.id, 1).Err() == nil {
			sent.replyTime = time.Now()
			l.mutex.Lock()
			l.transfers = append(l.transfers, sent)
			l.mutex.Unlock()
		}
	}
}

func (l *transferLoad) listTransfers(isSelected func(transfer) bool) []transfer {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(l.transfers), func(listed transfer) bool { return !isSelected(listed) })
}

// waitForTransfer returns the first transfer that target has acknowledged after startTime.
func (l *transferLoad) waitForTransfer(target *testSite, startTime time.Time) transfer {
	l.t.Helper()
	var found []transfer
	testkit.WaitUntil(l.t, "the site acknowledges a transfer", func() bool {
		time.Sleep(20 * time.Millisecond)
		found = l.listTransfers(func(listed transfer) bool { return listed.site == target && listed.replyTime.After(startTime) })
		return len(found) > 0
	})
	return found[0]
}

// checkHandOver fails if former has served a request that was sent after the first reply of next since startTime. It
// returns the time for which neither site has acknowledged a transfer.
func (l *transferLoad) checkHandOver(former, next *testSite, startTime time.Time) time.Duration {
	l.t.Helper()
	first := l.waitForTransfer(next, startTime)
	l.waitForTransfer(next, first.replyTime.Add(300*time.Millisecond))
	served := l.listTransfers(func(listed transfer) bool { return listed.site == former })
	last := served[len(served)-1]
	if last.sendTime.After(first.replyTime) {
		l.t.Fatalf("the former primary acknowledged a transfer that was sent %v after the first reply of the new one", last.sendTime.Sub(first.replyTime))
	}
	return first.replyTime.Sub(last.replyTime)
}

// checkContents fails unless primary has only whole transfers, and the key and the id of each that was acknowledged before endTime.
func (l *transferLoad) checkContents(primary *testSite, endTime time.Time, lost ...transfer) {
	l.t.Helper()
	expected := l.listTransfers(func(listed transfer) bool { return listed.replyTime.Before(endTime) && !slices.Contains(lost, listed) })
	if missing := primary.listMissingTransfers(expected); len(missing) > 0 || len(expected) == 0 {
		l.t.Fatalf("%d of %d acknowledged transfers are missing", len(missing), len(expected))
	}
	arguments, client := []any{"TXN", "sum"}, primary.NewClient()
	for index := range accountCount {
		arguments = append(arguments, "GET", fmt.Sprint("account:", index))
	}
	var balances []any
	clustertest.WaitUntil(l.t, func() (err error) {
		balances, err = client.Do(l.t.Context(), arguments...).Slice()
		return err
	})
	sum := 0
	for _, balance := range balances {
		amount, _ := strconv.Atoi(fmt.Sprint(balance)) // An absent account counts as 0.
		sum += amount
	}
	if sum != 0 {
		l.t.Fatalf("the balances %v add up to %d, expected 0", balances, sum)
	}
}

// listMissingTransfers fails the test if the site has only the key or only the id of a transfer.
func (s *testSite) listMissingTransfers(transfers []transfer) (missing []transfer) {
	s.t.Helper()
	ctx, client := s.t.Context(), s.NewClient()
	var replies []redis.Cmder
	clustertest.WaitUntil(s.t, func() error {
		pipeline := client.Pipeline()
		for _, listed := range transfers {
			pipeline.Get(ctx, listed.id)
			pipeline.Do(ctx, "TXNSTATUS", listed.id)
		}
		replies, _ = pipeline.Exec(ctx)
		for _, reply := range replies {
			if err := reply.Err(); err != nil && !errors.Is(err, redis.Nil) {
				return err
			}
		}
		return nil
	})
	for index, listed := range transfers {
		hasKey, status := replies[2*index].Err() == nil, replies[2*index+1].(*redis.Cmd).Val()
		if hasKey != (status == "COMMITTED") {
			s.t.Fatalf("transfer %s: key exists = %t, but status = %v", listed.id, hasKey, status)
		}
		if !hasKey {
			missing = append(missing, listed)
		}
	}
	return missing
}
