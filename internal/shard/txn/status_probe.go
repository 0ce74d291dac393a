package txn

import (
	"bytes"

	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// maxDeferredAnswerCount bounds Transaction.deferredAnswers. A probe whose answer is dropped is repeated.
const maxDeferredAnswerCount = 64

func (i *inquiry) isStatusProbe() bool { return i.vote.sequence == kv.StatusProbeSequence }

// deferAnswer keeps answer, which reports the commit of job to TXNSTATUS, until all shards have acknowledged
// that commit. Until then, a read of one of its keys may omit it.
func (job *Transaction) deferAnswer(answer message) {
	if len(job.deferredAnswers) < maxDeferredAnswerCount {
		answer.id = bytes.Clone(answer.id)
		job.deferredAnswers = append(job.deferredAnswers, answer)
	}
}

func (c *coordinator) sendDeferredAnswers(job *Transaction) {
	for index := range job.deferredAnswers {
		c.send(job.deferredAnswers[index].inquiry.node, &job.deferredAnswers[index])
	}
	job.deferredAnswers = nil
}
