package workload

import (
	"context"
	"sync"

	"github.com/lirawell/stillpoint/internal/repository/contents"
)

// sharedScanCount is the number of cuts that each of several instances scans at once. Such a scan mostly waits for
// the repository and for the answers of the other instances.
const sharedScanCount = 6

// cutReader opens each snapshot or recovery point once, for this instance's scan or for the first query of another instance.
type cutReader struct {
	group  *group
	target Target

	mutex   sync.Mutex
	openers map[string]func() (openedCut, error) // by id
}

type openedCut struct {
	scan   ScanFunc
	answer contents.QueryFunc // nil without Target.OpenSharedSnapshot
}

// newCutReader makes g answer queries. An exchange must follow before any instance sends one.
func newCutReader(g *group, target Target) *cutReader {
	reader := &cutReader{group: g, target: target, openers: map[string]func() (openedCut, error){}}
	g.cuts.Store(reader)
	return reader
}

func (c *cutReader) openCut(id string) (openedCut, error) {
	c.mutex.Lock()
	if c.openers[id] == nil {
		c.openers[id] = sync.OnceValues(func() (opened openedCut, err error) {
			if c.target.OpenSharedSnapshot == nil || c.group.size == 1 && c.target.OpenSnapshot != nil {
				opened.scan, err = c.target.OpenSnapshot(c.group.ctx, id)
				return opened, err
			}
			opened.scan, opened.answer, err = c.target.OpenSharedSnapshot(c.group.ctx, id, func(ctx context.Context, query contents.Query) ([]contents.StoredRecord, error) {
				return c.group.sendQuery(ctx, id, query)
			})
			return opened, err
		})
	}
	open := c.openers[id]
	c.mutex.Unlock()
	return open()
}

func (c *cutReader) releaseCut(id string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.openers, id)
}

func (c *cutReader) answerQuery(ctx context.Context, id string, query contents.Query) ([]contents.StoredRecord, error) {
	opened, err := c.openCut(id)
	if err != nil {
		return nil, err
	}
	return opened.answer(ctx, query)
}

// scanQueue scans a list of cuts ahead of their checks.
type scanQueue struct {
	runner     *runner
	ctx        context.Context
	cancel     context.CancelFunc
	scans      sync.WaitGroup
	waitingIDs []string
	started    []chan scanResult
}

type scanResult struct {
	observations []Observation
	err          error
}

// startScans starts no scan in a single instance, which has all slots and so keeps only one cut in memory.
func (r *runner) startScans(ids []string) *scanQueue {
	queue := &scanQueue{runner: r, waitingIDs: ids}
	queue.ctx, queue.cancel = context.WithCancel(r.ctx)
	for r.group.size > 1 && len(queue.started) < min(sharedScanCount-1, len(ids)) {
		queue.startNext()
	}
	return queue
}

func (q *scanQueue) startNext() {
	if len(q.waitingIDs) == 0 {
		return
	}
	id, result := q.waitingIDs[0], make(chan scanResult, 1)
	q.waitingIDs, q.started = q.waitingIDs[1:], append(q.started, result)
	q.scans.Go(func() {
		observations, err := q.runner.scanCut(q.ctx, id)
		result <- scanResult{observations, err}
	})
}

// takeNext returns the result for the next id of the list.
func (q *scanQueue) takeNext() ([]Observation, error) {
	q.startNext()
	result := <-q.started[0]
	q.started = q.started[1:]
	return result.observations, result.err
}

func (q *scanQueue) stop() {
	q.cancel()
	q.scans.Wait()
}
