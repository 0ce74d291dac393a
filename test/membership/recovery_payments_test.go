package membership

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

var (
	recoveryRunCount = flag.Uint64("recovery-runs", 0, "number of runs of TestRecoveryAccountsForEveryPayment, each about a minute")
	recoverySeed     = flag.Uint64("recovery-seed", 0, "seed of the first of those runs")
)

const (
	paymentShardCount = 90
	accountCount      = 20_000
	openingBalance    = 1_000_000
)

type payment struct {
	id                    string
	payer, payee, amount  int
	ackTime               time.Time
	isListed, isJournaled bool
}

func formatAccountKey(account int) string { return fmt.Sprintf("{account:%d}", account) }

func (p *payment) listKeys() []string {
	return []string{p.id, formatAccountKey(p.payer), formatAccountKey(p.payee), "journal:" + p.id}
}

func (p *payment) sendTransaction(ctx context.Context, client *redis.ClusterClient) error {
	keys := p.listKeys()
	return client.Do(ctx, "TXN", keys[0], "IFGE", keys[1], p.amount, "INCRBY", keys[1], -p.amount, "INCRBY", keys[2], p.amount, "SET", keys[3], p.amount).Err()
}

// paymentLoad sends each payment once. Account 0 receives a tenth of them.
type paymentLoad struct {
	cancel            context.CancelFunc
	senders           sync.WaitGroup
	mutex             sync.Mutex
	payments          []*payment
	acknowledgedCount int
}

func startPayments(t *testing.T, c *clustertest.Cluster) *paymentLoad {
	runPipeline(t, c, accountCount, func(pipeline redis.Pipeliner, account int) {
		pipeline.Set(t.Context(), formatAccountKey(account), openingBalance, 0)
	})
	ctx, cancel := context.WithCancel(t.Context())
	load := &paymentLoad{cancel: cancel}
	client := c.NewClient(func(options *redis.ClusterOptions) { options.MaxRedirects, options.DialerRetries = -1, 1 })
	for range 64 {
		load.senders.Go(func() {
			for syncutil.Sleep(ctx, 10*time.Millisecond) == nil {
				sent := load.addPayment()
				if sent.sendTransaction(ctx, client) != nil {
					client.ReloadState(ctx)
					continue
				}
				load.mutex.Lock()
				sent.ackTime = time.Now()
				load.acknowledgedCount++
				load.mutex.Unlock()
			}
		})
	}
	t.Cleanup(load.senders.Wait)
	return load
}

func (l *paymentLoad) addPayment() *payment {
	added := &payment{payer: 1 + rand.N(accountCount-1), amount: 1 + rand.N(100)}
	if rand.N(10) > 0 {
		added.payee = (added.payer + 1 + rand.N(accountCount-1)) % accountCount
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	added.id = fmt.Sprint([]string{"", formatAccountKey(added.payer), formatAccountKey(added.payee)}[rand.N(3)], "payment:", len(l.payments))
	l.payments = append(l.payments, added)
	return added
}

func (l *paymentLoad) waitForPayments(t *testing.T) {
	countAcknowledged := func() int {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return l.acknowledgedCount
	}
	expectedCount := countAcknowledged() + 2000
	testkit.WaitUntil(t, "2,000 further payments", func() bool { return countAcknowledged() >= expectedCount })
}

func runPipeline(t *testing.T, c *clustertest.Cluster, count int, addCommand func(redis.Pipeliner, int)) (replies []redis.Cmder) {
	const batchSize = 5000
	client := c.NewClient()
	for len(replies) < count {
		clustertest.WaitUntil(t, func() error {
			batch, _ := client.Pipelined(t.Context(), func(pipeline redis.Pipeliner) error {
				for index := len(replies); index < min(len(replies)+batchSize, count); index++ {
					addCommand(pipeline, index)
				}
				return nil
			})
			for _, reply := range batch {
				if err := reply.Err(); err != nil && !errors.Is(err, redis.Nil) {
					return err
				}
			}
			replies = append(replies, batch...)
			return nil
		})
	}
	return replies
}

// checkBalances sets isJournaled, and checks that each payment that is not listed is whole or absent.
func (l *paymentLoad) checkBalances(t *testing.T, c *clustertest.Cluster) {
	journal := runPipeline(t, c, len(l.payments), func(pipeline redis.Pipeliner, index int) { pipeline.Get(t.Context(), l.payments[index].listKeys()[3]) })
	changes, listedChanges := make([]int, accountCount), map[int][]int{}
	for index, sent := range l.payments {
		sent.isJournaled = journal[index].Err() == nil
		for account, change := range map[int]int{sent.payer: -sent.amount, sent.payee: sent.amount} {
			if sent.isListed {
				listedChanges[account] = append(listedChanges[account], change)
			} else if sent.isJournaled {
				changes[account] += change
			}
		}
	}
	for account, reply := range runPipeline(t, c, accountCount, func(pipeline redis.Pipeliner, account int) { pipeline.Get(t.Context(), formatAccountKey(account)) }) {
		possibleBalances := []int{openingBalance + changes[account]}
		for _, change := range listedChanges[account] {
			for _, balance := range possibleBalances {
				possibleBalances = append(possibleBalances, balance+change)
			}
			slices.Sort(possibleBalances)
			possibleBalances = slices.Compact(possibleBalances)
		}
		if balance, _ := reply.(*redis.StringCmd).Int(); !slices.Contains(possibleBalances, balance) {
			for _, sent := range l.payments {
				if account != 0 && (sent.payer == account || sent.payee == account) {
					t.Logf("%s: %d from %d to %d, acknowledged at %v, journaled: %t", sent.id, sent.amount, sent.payer, sent.payee, sent.ackTime, sent.isJournaled)
				}
			}
			t.Errorf("account %d has %d, expected %d and any of %d listed payments", account, balance, openingBalance+changes[account], len(listedChanges[account]))
		}
	}
}

// checkPayments ends the load and checks report. It then replays the payments, as an operator would.
func (l *paymentLoad) checkPayments(t *testing.T, c *clustertest.Cluster, report recovery.Report, lossTime time.Time) {
	l.waitForPayments(t)
	l.cancel()
	l.senders.Wait()
	isListed := map[string]bool{}
	for _, suspect := range report.Transactions {
		isListed[string(suspect.ID)] = true
	}
	mayBeLost := func(sent *payment) bool {
		return sent.ackTime.Before(lossTime.Add(time.Second)) && slices.ContainsFunc(report.Shards, func(shard reform.ShardRecovery) bool {
			return !shard.IsComplete && sent.ackTime.After(shard.CompleteTime) && slices.ContainsFunc(sent.listKeys(), func(key string) bool {
				return base.FindShard(base.ComputeSlot([]byte(key)), paymentShardCount) == shard.ID
			})
		})
	}
	for _, sent := range l.payments {
		sent.isListed = isListed[sent.id]
	}
	// The last payments may still be running.
	replayPayments(t, c, l.payments[len(l.payments)-1000:], func(sent *payment) bool { return sent.ackTime.IsZero() })
	l.checkBalances(t, c)
	missingCount := 0
	for _, sent := range l.payments {
		if !sent.ackTime.IsZero() && !sent.isJournaled {
			missingCount++
			if !mayBeLost(sent) {
				t.Errorf("%s was acknowledged at %v and is missing, which the report does not cover", sent.id, sent.ackTime)
			}
		}
	}
	t.Logf("%d groups recovered; %d of %d payments acknowledged, %d of those missing, %d listed", len(report.Shards), l.acknowledgedCount, len(l.payments), missingCount, len(isListed))
	if len(isListed) > 0 || !report.UnlistedUntil.IsZero() || t.Failed() {
		t.Fatalf("plan = %+v, unlisted until %v, after a loss at %v", report.RecoveryPlan, report.UnlistedUntil, lossTime)
	}
	replayPayments(t, c, l.payments, func(sent *payment) bool { return sent.ackTime.IsZero() || mayBeLost(sent) })
	l.checkBalances(t, c)
	for _, sent := range l.payments {
		if !sent.isJournaled && !sent.isListed {
			t.Errorf("%s is missing after the replay", sent.id)
		}
	}
}

func replayPayments(t *testing.T, c *clustertest.Cluster, payments []*payment, isSelected func(*payment) bool) {
	client := c.NewClient()
	senders, ctx := errgroup.WithContext(t.Context())
	senders.SetLimit(128)
	for _, sent := range payments {
		if sent.isListed || !isSelected(sent) {
			continue
		}
		senders.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, clustertest.Timeout)
			defer cancel()
			if err := devcluster.WaitUntil(ctx, func() error { return sent.sendTransaction(ctx, client) }); err != nil {
				return fmt.Errorf("replay %s: %w", strings.Join(sent.listKeys(), " "), err)
			}
			return nil
		})
	}
	c.Must(senders.Wait())
}

// TestRecoveryAccountsForEveryPayment loses two of five nodes under load, or three and with them the system group.
func TestRecoveryAccountsForEveryPayment(t *testing.T) {
	if *recoveryRunCount == 0 {
		t.Skip("set -recovery-runs")
	}
	for seed := *recoverySeed; seed < *recoverySeed+*recoveryRunCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runRecoveryUnderPayments(t, seed)
		})
	}
}

func runRecoveryUnderPayments(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	sleepUpTo := func(limit time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(limit)))) }
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5, ShardCount: paymentShardCount}, "faults")
	load := startPayments(t, c)
	c.MustCreateSnapshot()
	sleepUpTo(8 * time.Second)
	ids := c.MustListShards()[random.IntN(paymentShardCount)].Replicas
	random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	for _, node := range c.Nodes() {
		if !slices.Contains(ids, node.ID()) {
			ids = append(ids, node.ID())
		}
	}
	lostIDs, survivor := ids[:2+seed%2], c.FindNode(ids[2+seed%2])
	loss := [...]string{"at once", "in turn", "survivor partitioned", "survivor frozen", "power loss"}[seed/2%5]
	aftermath := [...]string{"none", "empty replacements", "restart during recovery"}[seed/2%3]
	t.Logf("nodes %v are lost (%s); aftermath: %s", lostIDs, loss, aftermath)
	switch loss {
	case "in turn":
		killNodes(c, lostIDs[0])
	case "survivor partitioned":
		c.SetFaultPlan(survivor, fault.Plan{Links: []fault.Link{{DropPercent: 100}}})
	case "survivor frozen":
		survivor.Pause()
	}
	sleepUpTo(4 * time.Second)
	if loss == "power loss" {
		c.KillNodes()
	}
	killNodes(c, lostIDs...)
	lossTime := time.Now()
	for _, id := range ids[len(lostIDs):] {
		node := c.FindNode(id)
		if node.IsRunning() {
			node.Resume()
			c.SetFaultPoints(node)
		} else {
			c.Must(node.Start())
		}
	}
	sleepUpTo(10 * time.Second)
	restarted := make(chan error, 1)
	switch aftermath {
	case "restart during recovery":
		time.AfterFunc(time.Duration(random.Int64N(int64(16*time.Second))), func() { restarted <- survivor.Restart() })
	case "empty replacements":
		for _, id := range lostIDs {
			c.Must(c.FindNode(id).Wipe())
		}
		restarted <- c.StartNodes()
	default:
		restarted <- nil
	}
	clustertest.WaitUntil(t, func() error {
		_, err := c.RunAdmin(t.Context(), "shard", "recover", "--yes")
		if err != nil {
			t.Logf("repeating the command after: %v", err)
		}
		return err
	})
	c.Must(<-restarted)
	var report recovery.Report
	testkit.WaitUntil(t, "the final report", func() bool {
		report = mustReadLastReport(t, c)
		return report.IsFinal
	})
	load.checkPayments(t, c, report, lossTime)
	c.MustVerifySnapshot(c.MustCreateSnapshot().ID)
}
