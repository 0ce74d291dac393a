package multiraft

import (
	"fmt"
	"log/slog"

	"github.com/lirawell/stillpoint/internal/base"
)

// raftLogger adapts slog to raft.Logger, whose signatures require any. Raft's informational lines
// are dropped: there are several per group and election, and the status reports their outcome.
type raftLogger struct {
	logger *slog.Logger
	group  base.GroupID
}

func newRaftLogger(logger *slog.Logger, group base.GroupID) raftLogger {
	return raftLogger{logger, group}
}

func (raftLogger) Debug(...any)          {}
func (raftLogger) Debugf(string, ...any) {}
func (raftLogger) Info(...any)           {}
func (raftLogger) Infof(string, ...any)  {}

func (l raftLogger) Warning(values ...any) { l.logger.Warn(fmt.Sprint(values...), "group", l.group) }
func (l raftLogger) Error(values ...any)   { l.logger.Error(fmt.Sprint(values...), "group", l.group) }
func (l raftLogger) Fatal(values ...any)   { l.Panic(values...) }
func (l raftLogger) Panic(values ...any) {
	panic(fmt.Sprintf("%s: %s", l.group, fmt.Sprint(values...)))
}

func (l raftLogger) Warningf(format string, values ...any) { l.Warning(fmt.Sprintf(format, values...)) }
func (l raftLogger) Errorf(format string, values ...any)   { l.Error(fmt.Sprintf(format, values...)) }
func (l raftLogger) Fatalf(format string, values ...any)   { l.Panicf(format, values...) }
func (l raftLogger) Panicf(format string, values ...any)   { l.Panic(fmt.Sprintf(format, values...)) }
