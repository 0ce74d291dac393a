package frontend

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/resp"
)

const (
	maxSlowLogLength    = 128
	defaultSlowLogCount = 10
	// maxSummaryKeyBytes is the length to which a requestSummary truncates its key.
	maxSummaryKeyBytes = 56
)

// requestSummary describes a request for the slow log. It has no value and no password.
type requestSummary struct {
	command                  *command
	argumentCount, keyLength int32
	key                      [maxSummaryKeyBytes]byte
}

func (s *requestSummary) set(command *command, arguments [][]byte) {
	s.command, s.argumentCount = command, int32(len(arguments))
	if first := command.keys.first; first > 0 {
		s.keyLength = int32(len(arguments[first]))
		copy(s.key[:], arguments[first])
	}
}

// getKey returns the first key, truncated to maxSummaryKeyBytes.
func (s *requestSummary) getKey() []byte { return s.key[:min(s.keyLength, maxSummaryKeyBytes)] }

// listArguments abbreviates the request in the way that Valkey does.
func (s *requestSummary) listArguments() []string {
	arguments := strings.Split(strings.ToUpper(s.command.name), "|")
	if s.command.keys.first > 0 {
		key := string(s.getKey())
		if s.keyLength > maxSummaryKeyBytes {
			key += fmt.Sprintf("... (%d more bytes)", s.keyLength-maxSummaryKeyBytes)
		}
		arguments = append(arguments, key)
	}
	if omittedCount := int(s.argumentCount) - len(arguments); omittedCount > 0 {
		arguments = append(arguments, fmt.Sprintf("... (%d more arguments)", omittedCount))
	}
	return arguments
}

type slowLogEntry struct {
	id                        int64
	arrivalTime               time.Time
	duration                  time.Duration
	request                   requestSummary
	clientAddress, clientName string
}

// slowLog keeps the latest requests whose replies took longer than Limits.SlowLogThreshold.
type slowLog struct {
	mutex   sync.Mutex
	entries []slowLogEntry // oldest first
	nextID  int64
}

func (l *slowLog) add(c *connection, call *call, duration time.Duration) {
	entry := slowLogEntry{
		arrivalTime: call.arrivalTime, duration: duration, request: call.summary,
		clientAddress: c.socket.RemoteAddr().String(), clientName: c.getPublishedSession().name,
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry.id = l.nextID
	l.nextID++
	l.entries = append(l.entries[max(len(l.entries)+1-maxSlowLogLength, 0):], entry)
}

func handleSlowLogGet(c *connection, call *call, arguments [][]byte) error {
	count := int64(defaultSlowLogCount)
	if len(arguments) > 3 {
		return newArityError("slowlog|get")
	}
	if len(arguments) == 3 {
		requestedCount, ok := base.ParseInteger(arguments[2])
		if !ok || requestedCount < -1 {
			return replyError("ERR count should be greater than or equal to -1")
		}
		count = requestedCount
	}
	log := &c.server.slowLog
	log.mutex.Lock()
	defer log.mutex.Unlock()
	entries := log.entries
	if count >= 0 {
		entries = entries[max(int64(len(entries))-count, 0):]
	}
	reply := resp.AppendArrayHeader(call.reply, len(entries))
	for _, entry := range slices.Backward(entries) {
		reply = resp.AppendInteger(resp.AppendArrayHeader(reply, 6), entry.id)
		reply = resp.AppendInteger(resp.AppendInteger(reply, entry.arrivalTime.Unix()), entry.duration.Microseconds())
		reply = appendStrings(resp.AppendCommand(reply, entry.request.listArguments()...), entry.clientAddress, entry.clientName)
	}
	call.reply = reply
	return nil
}

func handleSlowLogLength(c *connection, call *call, _ [][]byte) error {
	log := &c.server.slowLog
	log.mutex.Lock()
	defer log.mutex.Unlock()
	call.reply = resp.AppendInteger(call.reply, int64(len(log.entries)))
	return nil
}

func handleSlowLogReset(c *connection, call *call, _ [][]byte) error {
	log := &c.server.slowLog
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.entries = nil
	call.setOK()
	return nil
}
