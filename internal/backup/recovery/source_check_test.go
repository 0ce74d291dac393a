package recovery

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
)

func TestFormerReleaseIsGivenOnlyACutThatItCanOpen(t *testing.T) {
	location, now := t.TempDir(), time.Now()
	store, err := repository.Open(t.Context(), location, repository.Options{})
	if err != nil {
		t.Fatal(err)
	}
	manifest := repository.Manifest{ID: repository.FormatID("c", 1), Generation: 1, ShardCount: 1, CutTime: now, CutStartTime: now, CutEndTime: now}
	manifest, err = store.WriteSnapshot(t.Context(), manifest, []repository.Shard{{ID: 1, Term: 1, AppliedIndex: 1, Node: 1}})
	request := sourceCheckRequest{Repository: location, SourceID: describeCut(manifest, nil).ID}
	err = errors.Join(err, new(Service).checkSourceOfFormerRelease(t.Context(), 1, request), os.Remove(filepath.Join(location, "snapshots", manifest.ID+".manifest")), store.Close())
	if err != nil {
		t.Fatal(err)
	}
	if err := new(Service).checkSourceOfFormerRelease(t.Context(), 1, request); !errors.Is(err, admin.ErrConflict) {
		t.Errorf("error for a cut that only the head has = %v, expected a conflict", err)
	}
}
