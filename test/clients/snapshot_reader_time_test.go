//go:build external

package clients

import (
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func expectReaderRefusal(t *testing.T, directory, selector, expected string, flags ...string) {
	t.Helper()
	if output, err := runPythonReader(t, directory, selector, flags...); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("%s: output = %s, error = %v, expected %q", selector, output, err, expected)
	}
}

func TestPythonReaderRefusesATimeThatItsRecoveryPointDoesNotStandFor(t *testing.T) {
	t.Parallel()
	const clusterID = "aaaaaaaaaaaa"
	pointTime := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for expected, publishLaterChange := range map[string]func(*contentstest.Builder, *repository.Repository, repository.Link){
		"the newest cut is": func(builder *contentstest.Builder, _ *repository.Repository, _ repository.Link) {
			builder.Kind, builder.HasNoRecoveryPoints = repository.KindManual, true
			builder.Publish()
		},
		"has replaced the data": func(builder *contentstest.Builder, _ *repository.Repository, source repository.Link) {
			restore := repository.Event{Kind: repository.EventRestore, Time: builder.CutTime, Snapshot: source, Generation: 2}
			builder.PublishChange(repository.Change{Time: builder.CutTime, Events: []repository.Event{restore}})
		},
		"has continued in the series": func(builder *contentstest.Builder, target *repository.Repository, _ repository.Link) {
			successor := contentstest.NewBuilder(t, target, repository.NewForkID(clusterID, 1), 4)
			successor.CutTime = builder.CutTime
			successor.Publish()
		},
	} {
		directory := t.TempDir()
		target, err := repository.Open(t.Context(), directory, repository.Options{})
		if err != nil {
			t.Fatal(err)
		}
		builder := contentstest.NewBuilder(t, target, clusterID, 4)
		builder.CutTime = pointTime.Add(-time.Second)
		source, err := target.ReadManifest(t.Context(), builder.Publish())
		if err != nil {
			t.Fatal(err)
		}
		builder.Kind, builder.CutTime = repository.KindPoint, pointTime
		pointID := builder.Publish()
		builder.CutTime = pointTime.Add(time.Second)
		publishLaterChange(builder, target, source.GetLink())

		expectReaderRefusal(t, directory, "@now", expected, "--source-cluster", clusterID)
		expectReaderRefusal(t, directory, "@2027-01-01T00:00:02Z", "end or have a gap", "--source-cluster", clusterID)
		for selector, id := range map[string]string{"@2026-12-31T23:59:59.5Z": source.ID, "@2027-01-01T00:00:00Z": pointID} {
			if output, err := runPythonReader(t, directory, selector, "--source-cluster", clusterID); err != nil || !strings.Contains(string(output), id) {
				t.Errorf("%s: output = %s, error = %v, expected the cut %s", selector, output, err, id)
			}
		}
	}
}

func TestPythonReaderRefusesNowInARepositoryThatTheClusterHasLeft(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 2})
	cluster.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "1s")
	cluster.Must(cluster.NewClient().Set(t.Context(), "key", "value", 0).Err())
	clustertest.WaitUntil(t, func() error {
		_, err := runPythonReader(t, cluster.Repository, "@now")
		return err
	})
	cluster.MustRunAdmin("snapshot", "settings", "--repository", t.TempDir())
	expectReaderRefusal(t, cluster.Repository, "@now", "has moved to the repository")
}

func TestPythonReaderIgnoresTheRestoreOfAClone(t *testing.T) {
	t.Parallel()
	const clusterID = "aaaaaaaaaaaa"
	startTime, directory := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), t.TempDir()
	target, err := repository.Open(t.Context(), directory, repository.Options{})
	if err != nil {
		t.Fatal(err)
	}
	original, clone := contentstest.NewBuilder(t, target, clusterID, 4), contentstest.NewBuilder(t, target, repository.NewForkID(clusterID, 1), 4)
	original.CutTime, clone.CutTime = startTime, startTime.Add(10*time.Second)
	source, err := target.ReadManifest(t.Context(), original.Publish())
	if err != nil {
		t.Fatal(err)
	}
	clone.Publish()
	original.Kind, original.CutTime = repository.KindPoint, startTime.Add(20*time.Second)
	pointID := original.Publish()
	restore := repository.Event{Kind: repository.EventRestore, Time: startTime.Add(30 * time.Second), Snapshot: source.GetLink(), Generation: 2}
	clone.PublishChange(repository.Change{Time: restore.Time, Events: []repository.Event{restore}})
	if output, err := runPythonReader(t, directory, "@now", "--source-cluster", clusterID); err != nil || !strings.Contains(string(output), pointID) {
		t.Errorf("output = %s, error = %v, expected the cut %s", output, err, pointID)
	}
	clone.CutTime = startTime.Add(40 * time.Second)
	clone.Publish()
	expectReaderRefusal(t, directory, "@now", "has continued in the series", "--source-cluster", clusterID)
}
