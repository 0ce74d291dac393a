package snapshot

import (
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
)

// A Raft batch waits for its tag to be handled for at most tagWaitCount timers of tagWaitInterval. A stall of the whole
// process uses up only one of them.
const (
	tagWaitCount    = 3
	tagWaitInterval = 15 * time.Millisecond
)

// receiveTags returns once the members have pinned their shards, if the tags call for that. If a member is stuck, it
// returns anyway, so that replication continues, and the late pin fails.
func (s *Service) receiveTags(encoded []byte) {
	tags, err := barrier.DecodeTags(encoded)
	if err != nil {
		s.config.Logger.Warn("ignored a barrier tag", "error", err)
		return
	}
	handled := make(chan struct{})
	go func() {
		defer close(handled)
		for _, tag := range tags {
			receiver := s.selectMember(tag.Attempt)
			receiver.handle(func(now time.Duration) []barrier.Action { return receiver.node.ReceiveTag(now, tag) })
		}
	}()
	for range tagWaitCount {
		select {
		case <-handled:
			return
		case <-time.After(tagWaitInterval):
		}
	}
	s.overdueTagCount.Add(1)
	go func() {
		<-handled
		s.overdueTagCount.Add(-1)
	}()
}

// SetTag sends the tags of both members.
func (m *member) SetTag(tag *barrier.Tag) barrier.LogSequences {
	m.tag = tag
	var encoded []byte
	for _, current := range []*barrier.Tag{m.member.tag, m.roundMember.tag} {
		if current != nil {
			encoded = current.AppendTo(encoded)
		}
	}
	return m.config.Host.SetBarrierTag(encoded)
}
