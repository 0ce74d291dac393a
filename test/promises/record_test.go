package promises

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"
)

var processStart = time.Now()

// getTime reads the monotonic clock that orders the whole record.
func getTime() time.Duration { return time.Since(processStart) }

const infiniteTime = time.Duration(math.MaxInt64)

func formatTime(offset time.Duration) string {
	return processStart.Add(offset).UTC().Format("15:04:05.000")
}

// operation is one request on one key, with its reply.
type operation struct {
	Command    []string
	Start, End time.Duration
	Reply      reply
	// Sequence orders the operations of one pipeline, which share Start and End.
	Sequence int
}

// transfer is one TXN id with all of its sends.
type transfer struct {
	ID, From, To string
	// Fee is the part of Amount that goes to FeeAccount.
	Amount, Fee int
	FeeAccount  string
	Sends       []operation
}

// snapshot is the dump of a cut, whose instant lies between Start and End. In record.Snapshots those
// are the times of its request and reply, and in record.Points they enclose its cut time.
type snapshot struct {
	ID         string
	Start, End time.Duration
	Contents   map[string]string
	// Statement is set in record.Points.
	Statement statement
}

// record holds what the clients of one round sent and received. Its keys all start with Prefix.
type record struct {
	mutex     sync.Mutex
	Prefix    string
	Registers map[string][]operation
	Lists     map[string][]operation
	Pairs     map[string][]operation
	Expiries  map[string][]operation
	Drains    map[string][]operation
	// Extensions has a SET and the command that extends its TTL.
	Extensions map[string][]operation
	// UsesNoDueKeys is set if no command can have kept an overdue key in a cut.
	UsesNoDueKeys bool
	Transfers     []*transfer
	Bitmasks      []*bitmaskGroup
	Tuples        []*tuple
	Snapshots     []snapshot
	// Points has every recovery point, including those that are snapshots, oldest first.
	Points []snapshot
	// HeldIDs, DeletedIDs, Pauses and Report come from the admin commands that succeeded.
	HeldIDs, DeletedIDs []string
	Pauses              [][2]time.Duration
	Report              recoveryReport
	Final               map[string]string
	Violations          []string
}

func newRecord(prefix string) *record {
	return &record{Prefix: prefix, Registers: map[string][]operation{}, Lists: map[string][]operation{},
		Pairs: map[string][]operation{}, Expiries: map[string][]operation{}, Drains: map[string][]operation{}, Extensions: map[string][]operation{}}
}

func (r *record) addOperations(table map[string][]operation, key string, operations ...operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	table[key] = append(table[key], operations...)
}

func (r *record) addViolation(checker, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Violations = append(r.Violations, checker+": "+fmt.Sprintf(format, arguments...))
}

// statistics are logged and never asserted, because they depend on the machine.
type statistics struct {
	mutex     sync.Mutex
	counts    map[string]int
	latencies map[string]time.Duration
	outages   [][2]time.Duration
}

func newStatistics() *statistics {
	return &statistics{counts: map[string]int{}, latencies: map[string]time.Duration{}}
}

func (s *statistics) recordEvent(name string, latency time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counts[name]++
	s.latencies[name] = max(s.latencies[name], latency)
}

func (s *statistics) recordReply(command string, result reply, latency time.Duration) {
	class, outcome := "write", "success"
	switch command {
	case "GET", "MGET", "PTTL", "SCAN", "CLUSTERSCAN", "PREFIXSCAN", "DBSIZE":
		class = "read"
	case "TXN":
		class = "TXN"
	}
	if result.Error != "" {
		outcome = result.getErrorCode()
	}
	s.recordEvent(class+" "+outcome, latency)
}

func (s *statistics) recordOutage(start, end time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.outages = append(s.outages, [2]time.Duration{start, end})
}

// formatSummary lists the event counts, and the longest of each group of overlapping outages.
func (s *statistics) formatSummary() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(s.counts)) {
		fmt.Fprintf(&text, "\n%s: %d (max %d ms)", name, s.counts[name], s.latencies[name].Milliseconds())
	}
	slices.SortFunc(s.outages, func(a, b [2]time.Duration) int { return int(a[0] - b[0]) })
	for index := 0; index < len(s.outages); {
		first, start, end, longest := index, s.outages[index][0], s.outages[index][1], time.Duration(0)
		for ; index < len(s.outages) && s.outages[index][0] <= end; index++ {
			end, longest = max(end, s.outages[index][1]), max(longest, s.outages[index][1]-s.outages[index][0])
		}
		fmt.Fprintf(&text, "\noutage %s: %d ms, %d probes", formatTime(start), longest.Milliseconds(), index-first)
	}
	return text.String()
}
