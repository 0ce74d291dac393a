// Package revert gives keys of a live cluster back the values that they had in an earlier cut.
package revert

import (
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	"math/big"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/durable"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/tooling/batchclient"
)

const (
	// maxBatchKeyCount keeps a batch from delaying the writes behind it in its shard.
	maxBatchKeyCount = 100
	// maxBatchCount is the number of batches that are read or written at once.
	maxBatchCount = 16
	// checkSpeedup is how many checks of a key cost the cluster as much as one check and one write.
	checkSpeedup = 4
	// After maxRefusalCount failed guards, a conflict stays although Options.Overwrites is set.
	maxRefusalCount = 20
)

// Options describes a revert.
type Options struct {
	// The selected keys that differ between From and To get their state in From.
	From, To  *contents.Snapshot
	Selection contents.ScanOptions
	// Overwrites reverts the conflicts too.
	Overwrites bool
	// KeysPerSecond limits the writes.
	KeysPerSecond int
	// ClusterVersion is that of the live cluster.
	ClusterVersion base.ClusterVersion
	// Conflicts, unless nil, receives a JSON line for each conflict, and is synced before that is overwritten.
	Conflicts *os.File
	// ReportProgress receives the result so far. Its calls do not overlap.
	ReportProgress func(*Result)
}

// Result counts each key that differs between the two cuts once.
type Result struct {
	RevertedKeyCount  int64 `json:"reverted_key_count"`
	UnchangedKeyCount int64 `json:"unchanged_key_count"`
	ConflictKeyCount  int64 `json:"conflict_key_count"`
	// EarlierKeyCount counts the keys that an earlier run has reverted, and that were written since. With
	// Options.Overwrites they are conflicts instead.
	EarlierKeyCount int64 `json:"earlier_key_count"`
	// OverwrittenKeyCount counts the reverted keys that were conflicts.
	OverwrittenKeyCount int64 `json:"overwritten_key_count"`
	// ExhaustedKeyCount counts the keys of ConflictKeyCount whose transaction ids earlier runs have all used.
	ExhaustedKeyCount int64 `json:"-"`
	// NetChange is what the reverted keys add to the sum of all integer values.
	NetChange big.Int `json:"-"`
}

func (r *Result) addResult(other *Result) {
	r.RevertedKeyCount += other.RevertedKeyCount
	r.UnchangedKeyCount += other.UnchangedKeyCount
	r.ConflictKeyCount += other.ConflictKeyCount
	r.EarlierKeyCount += other.EarlierKeyCount
	r.OverwrittenKeyCount += other.OverwrittenKeyCount
	r.ExhaustedKeyCount += other.ExhaustedKeyCount
	r.NetChange.Add(&r.NetChange, &other.NetChange)
}

// CheckKeys returns what RevertKeys would do now. It only reads.
func CheckKeys(ctx context.Context, client *batchclient.Client, options Options) (*Result, error) {
	return (&pass{Options: options, client: client, isDryRun: true}).run(ctx)
}

// RevertKeys writes each key on the condition that it still has its state of options.To. After an error, the result has
// the keys that are known to be done, and calling it again is safe.
func RevertKeys(ctx context.Context, client *batchclient.Client, options Options) (*Result, error) {
	return (&pass{Options: options, client: client, nonce: rand.Text()}).run(ctx)
}

// pass is one run over the keys.
type pass struct {
	Options
	client       *batchclient.Client
	isDryRun     bool
	nonce        string
	clock        clusterClock
	retention    time.Duration
	limiter      *rate.Limiter
	batchPermits *semaphore.Weighted

	// mutex guards result.
	mutex  sync.Mutex
	result Result
}

func (p *pass) run(ctx context.Context) (result *Result, err error) {
	if p.clock, err = readClusterClock(ctx, p.client); err != nil {
		return &p.result, err
	}
	if p.retention, err = p.client.ReadTransactionRetention(ctx); err != nil {
		return &p.result, fmt.Errorf("read --transaction-retention of the cluster: %w", err)
	}
	p.limiter, p.batchPermits = rate.NewLimiter(rate.Limit(p.KeysPerSecond), min(p.KeysPerSecond, maxBatchKeyCount)), semaphore.NewWeighted(maxBatchCount)
	if p.isDryRun {
		p.limiter.SetLimit(checkSpeedup * p.limiter.Limit())
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var batches sync.WaitGroup
	err = contents.ScanChanges(ctx, p.From, p.To, contents.ChangeOptions{ScanOptions: p.Selection, MaxPartCount: 1}, func(changes iter.Seq[*contents.Change]) error {
		for keys := range p.divideChanges(changes) {
			if err := p.batchPermits.Acquire(ctx, 1); err != nil {
				return err
			}
			batches.Go(func() {
				defer p.batchPermits.Release(1)
				if err := p.revertBatch(ctx, keys); err != nil {
					cancel(err)
				}
			})
		}
		return nil
	})
	batches.Wait()
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return &p.result, err
}

// divideChanges returns batches whose keys are in one shard of the live cluster.
func (p *pass) divideChanges(changes iter.Seq[*contents.Change]) iter.Seq[[]*changedKey] {
	return func(yield func([]*changedKey) bool) {
		var keys []*changedKey
		byteCount := 0
		for change := range changes {
			isFull := len(keys) == p.limiter.Burst() || byteCount >= batchclient.MaxTransactionBytes
			if isFull || len(keys) > 0 && p.client.FindShard(change.Name) != p.client.FindShard(keys[0].name) {
				if !yield(keys) {
					return
				}
				keys, byteCount = nil, 0
			}
			keys, byteCount = append(keys, newChangedKey(change)), byteCount+2*len(change.Name)+len(change.Before.Encoded)+len(change.After.Encoded)
		}
		if len(keys) > 0 {
			yield(keys)
		}
	}
}

// revertBatch reads and writes keys, and repeats that for those that a client has changed meanwhile.
func (p *pass) revertBatch(ctx context.Context, keys []*changedKey) error {
	isFinished := func(key *changedKey) bool { return key.isFinished }
	for ; len(keys) > 0; keys = slices.DeleteFunc(keys, isFinished) {
		if err := p.limiter.WaitN(ctx, len(keys)); err != nil {
			return err
		}
		if err := p.classifyKeys(ctx, keys); err != nil {
			return err
		}
		if err := p.writeConflicts(keys); err != nil {
			return fmt.Errorf("write the conflicts: %w", err)
		}
		for _, key := range keys {
			key.isFinished = p.isDryRun || !p.needsWrite(key)
		}
		err := p.writeKeys(ctx, slices.DeleteFunc(slices.Clone(keys), isFinished))
		p.countKeys(keys)
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *pass) needsWrite(key *changedKey) bool {
	return key.state == stateBad || key.state == stateConflict && p.Overwrites && key.refusalCount < maxRefusalCount
}

func (p *pass) writeConflicts(keys []*changedKey) error {
	var lines []byte
	isOverwriting := p.Overwrites && !p.isDryRun
	for _, key := range keys {
		if key.state == stateConflict && p.Conflicts != nil {
			lines = key.appendConflictLine(lines, isOverwriting && p.needsWrite(key))
		}
	}
	if len(lines) == 0 {
		return nil
	}
	// An os.File serializes its writes.
	if _, err := p.Conflicts.Write(lines); err != nil || !isOverwriting {
		return err
	}
	return durable.Sync(p.Conflicts)
}

// countKeys adds the finished ones of keys to the result.
func (p *pass) countKeys(keys []*changedKey) {
	var result Result
	for _, key := range keys {
		switch {
		case !key.isFinished:
		case key.state == stateGood:
			result.UnchangedKeyCount++
		case key.state == stateRevertedEarlier:
			result.EarlierKeyCount++
		case !p.needsWrite(key):
			result.ConflictKeyCount++
			if key.mayHaveRandomID() {
				result.ExhaustedKeyCount++
			}
		default:
			result.RevertedKeyCount++
			key.addNetChange(&result.NetChange)
			if key.state == stateConflict {
				result.OverwrittenKeyCount++
			}
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.result.addResult(&result)
	p.ReportProgress(&p.result)
}
