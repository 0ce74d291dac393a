package workload

import (
	"context"
	"fmt"
	"sort"
	"sync"

	"github.com/lirawell/stillpoint/internal/repository/contents"
)

type queryMessage struct {
	Number uint64
	CutID  string
	Query  contents.Query
}

type answerMessage struct {
	Number  uint64
	Records []contents.StoredRecord
	Error   string
}

// pendingQueries matches answers with the queries that this instance has sent.
type pendingQueries struct {
	mutex      sync.Mutex
	lastNumber uint64
	answers    map[uint64]chan *answerMessage
}

func (p *pendingQueries) addQuery() (number uint64, answer <-chan *answerMessage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.answers == nil {
		p.answers = map[uint64]chan *answerMessage{}
	}
	p.lastNumber++
	p.answers[p.lastNumber] = make(chan *answerMessage, 1)
	return p.lastNumber, p.answers[p.lastNumber]
}

func (p *pendingQueries) deliverAnswer(received *answerMessage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if answer, found := p.answers[received.Number]; found {
		answer <- received
		delete(p.answers, received.Number)
	}
}

// sendQuery asks the instance that scans query.Slot, which has those packs in its cache.
func (g *group) sendQuery(ctx context.Context, cutID string, query contents.Query) ([]contents.StoredRecord, error) {
	owner := sort.Search(g.size-1, func(index int) bool {
		_, end := getSlotShare(index, g.size)
		return int(query.Slot) < end
	})
	if owner == g.index {
		return g.cuts.Load().answerQuery(ctx, cutID, query)
	}
	number, answer := g.queries.addQuery()
	if err := g.links[owner].sendEnvelope(envelope{Query: &queryMessage{number, cutID, query}}); err != nil {
		return nil, fmt.Errorf("instance %d left the run: %w", owner, err)
	}
	select {
	case received := <-answer:
		if received.Error != "" {
			return nil, fmt.Errorf("instance %d, slot %d: %s", owner, query.Slot, received.Error)
		}
		return received.Records, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (g *group) serveQuery(source *link, received *queryMessage) {
	records, err := g.cuts.Load().answerQuery(g.ctx, received.CutID, received.Query)
	answer := &answerMessage{Number: received.Number, Records: records}
	if err != nil {
		answer.Error = err.Error()
	}
	_ = source.sendEnvelope(envelope{Answer: answer}) // readEnvelopes reports a broken connection.
}
