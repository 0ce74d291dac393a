package logwriter

import (
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestStalledReaderDelaysOneWriteAndLosesNoAuditLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, destination := io.Pipe()
		writer := New(destination)
		logger, start := slog.New(slog.NewTextHandler(writer, nil)), time.Now()
		for index := range 3000 {
			logger.Info(strings.Repeat("x", 1000))
			logger.Info("audit", "index", index)
		}
		if elapsed := time.Since(start); elapsed != stallTimeout {
			t.Errorf("the writes took %v, expected %v", elapsed, stallTimeout)
		}
		go func() {
			writer.Flush(time.Minute)
			_ = destination.Close()
		}()
		text, _ := io.ReadAll(reader)
		if count := strings.Count(string(text), "msg=audit"); count != 3000 || len(text) > 2*maxOrdinaryBytes || !strings.HasSuffix(string(text), "index=2999\n") {
			t.Errorf("%d bytes hold %d audit lines, expected all 3000 in order within %d bytes", len(text), count, 2*maxOrdinaryBytes)
		}
	})
}

func TestLineIsWrittenBeforeWriteReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var destination strings.Builder
		_, _ = New(&destination).Write([]byte("line\n"))
		if destination.String() != "line\n" {
			t.Errorf("destination = %q, expected the line", destination.String())
		}
	})
}
