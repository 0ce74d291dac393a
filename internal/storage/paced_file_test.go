package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base/pace"
)

func TestBackgroundWriterSleepsOnlyBesideWritesAndWithoutUrgency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem(), Pacer: pace.New(pace.Options{})})
		for index, test := range []struct {
			hasWrites bool
			urgency   float64
			expected  time.Duration
		}{{false, 0, 0}, {true, 1, 0}, {true, 0, timeSlice}} {
			file, err := engine.options.FileSystem.Create("output", vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			paced := engine.newPacedFile(file, func() float64 { return test.urgency })
			if test.hasWrites {
				requireNoError(t, writeRange(mustOpenGroup(t, engine, 1), 100*index, 100*(index+1), nil))
			}
			time.Sleep(timeSlice)
			startTime := time.Now()
			_, err = paced.Write([]byte("block"))
			if elapsed := time.Since(startTime); elapsed != test.expected || err != nil {
				t.Errorf("%+v: the write took %v, with the error %v", test, elapsed, err)
			}
			requireNoError(t, paced.Close())
		}
	})
}
