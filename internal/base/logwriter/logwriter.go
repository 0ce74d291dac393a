// Package logwriter keeps a stalled or closed log from blocking the goroutines that write to it.
package logwriter

import (
	"bytes"
	"io"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// stallTimeout is the longest that a Write waits for the destination.
	stallTimeout = 10 * time.Millisecond
	// Above maxOrdinaryBytes of queued lines only audit lines are accepted, up to maxAuditBytes.
	maxOrdinaryBytes = 1 << 20
	maxAuditBytes    = 8 << 20
)

var droppedLines = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "stillpoint_log_dropped_lines_total",
	Help: "Log lines lost because the log's reader had stalled or exited, by kind: audit or other.",
}, []string{"kind"})

var droppedAuditLines, droppedOtherLines = droppedLines.WithLabelValues("audit"), droppedLines.WithLabelValues("other")

// Writer passes lines to its destination in order. While the destination keeps up, a line is
// written before Write returns, so that a crash cannot hide it. It is safe for concurrent use.
type Writer struct {
	destination io.Writer

	mutex       sync.Mutex
	queue       []queuedLine // the first element is being written
	queuedBytes int
}

type queuedLine struct {
	text      []byte
	queueTime time.Time
	written   chan struct{}
}

// New returns a Writer. It has a goroutine only while lines are queued.
func New(destination io.Writer) *Writer { return &Writer{destination: destination} }

// Write queues one line. It never fails, and waits until at most stallTimeout after the oldest
// unwritten line was queued.
func (w *Writer) Write(text []byte) (int, error) {
	w.mutex.Lock()
	if total := w.queuedBytes + len(text); total > maxAuditBytes || total > maxOrdinaryBytes && !isAuditLine(text) {
		w.mutex.Unlock()
		countDroppedLine(text)
		return len(text), nil
	}
	line := queuedLine{bytes.Clone(text), time.Now(), make(chan struct{})}
	w.queue, w.queuedBytes = append(w.queue, line), w.queuedBytes+len(text)
	if len(w.queue) == 1 {
		go w.writeQueue()
	}
	timeout := stallTimeout - time.Since(w.queue[0].queueTime)
	w.mutex.Unlock()
	line.waitUntilWritten(timeout)
	return len(text), nil
}

// Flush waits for at most timeout until the queued lines are written.
func (w *Writer) Flush(timeout time.Duration) {
	w.mutex.Lock()
	if len(w.queue) == 0 {
		w.mutex.Unlock()
		return
	}
	last := w.queue[len(w.queue)-1]
	w.mutex.Unlock()
	last.waitUntilWritten(timeout)
}

func (l queuedLine) waitUntilWritten(timeout time.Duration) {
	select {
	case <-l.written:
	case <-time.After(timeout):
	}
}

func (w *Writer) writeQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queue) > 0 {
		line := w.queue[0]
		w.mutex.Unlock()
		if _, err := w.destination.Write(line.text); err != nil {
			countDroppedLine(line.text)
		}
		w.mutex.Lock()
		w.queue[0] = queuedLine{}
		w.queue, w.queuedBytes = w.queue[1:], w.queuedBytes-len(line.text)
		close(line.written)
	}
}

// isAuditLine recognizes the message "audit" in slog's text and JSON formats.
func isAuditLine(text []byte) bool {
	return bytes.Contains(text, []byte(" msg=audit ")) || bytes.Contains(text, []byte(`"msg":"audit"`))
}

func countDroppedLine(text []byte) {
	if isAuditLine(text) {
		droppedAuditLines.Inc()
	} else {
		droppedOtherLines.Inc()
	}
}
