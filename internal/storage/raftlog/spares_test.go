package raftlog

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRemoveSparesFreesTruncatedSegments(t *testing.T) {
	fileSystem := vfs.NewMem()
	log, _ := mustOpenLog(t, fileSystem)
	appendFrames(t, log, 100, testSegmentBytes/4)
	err := errors.Join(log.RemoveBefore(log.current.number), log.RemoveSpares(), log.Close())
	if names, _ := fileSystem.List(testDirectory); err != nil || len(names) > 3 {
		t.Fatalf("files = %v with error %v, expected at most the current segment, the next and one spare", names, err)
	}
}
