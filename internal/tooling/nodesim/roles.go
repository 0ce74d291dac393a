package nodesim

import (
	"fmt"
	"sync"
	"time"
)

// roleMonitor checks that two sites never serve at once, and that a site serves only after a command has made it the primary.
type roleMonitor struct {
	mutex sync.Mutex
	// successor, unless nil, becomes the primary with its first answer. takeoverTime is when that last happened.
	primary, successor *site
	takeoverTime       time.Time
	// former is the primary that was replaced at takeoverTime.
	former *site
}

// permitTakeover precedes a command that makes successor the primary. With nil, no site may take over.
func (m *roleMonitor) permitTakeover(successor *site) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.successor = successor
}

// observeAnswer takes the answer that answering has just given to a request of sendTime.
func (m *roleMonitor) observeAnswer(answering *site, sendTime time.Time) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case answering == m.primary, answering == m.former && !sendTime.After(m.takeoverTime) && answering != m.successor:
	case answering == m.successor:
		m.former, m.primary, m.successor, m.takeoverTime = m.primary, answering, nil, time.Now()
	default:
		return fmt.Errorf("there are two primaries: the site at %s* has answered a request of %s, while that at %s* serves since %s",
			answering.subnet, sendTime.Format(time.StampMicro), m.primary.subnet, m.takeoverTime.Format(time.StampMicro))
	}
	return nil
}

func (m *roleMonitor) getPrimary() *site {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.primary
}

func (m *roleMonitor) getTakeoverTime() time.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.takeoverTime
}
