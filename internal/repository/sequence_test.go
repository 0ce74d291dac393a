package repository

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

func TestSnapshotExistsOnlyAfterPublishWhichAnySuccessorCanRepeat(t *testing.T) {
	store := newMapDriver()
	cluster := newModelCluster(t, New(store, generateSigningOptions(t)), "c", 1)
	cluster.publish(Change{})
	staged, err := cluster.writer.Stage(t.Context(), cluster.head, Change{Cut: cluster.prepareCut(KindManual)})
	mustSucceed(t, err)
	expectListed(t, cluster.target)
	if err := New(newMapDriver(), Options{}).PublishStatement(t.Context(), staged); !errors.Is(err, ErrSequenceMissing) {
		t.Errorf("error in an empty mount point = %v, expected ErrSequenceMissing", err)
	}
	mustSucceed(t, cluster.target.PublishStatement(t.Context(), staged))
	expectListed(t, cluster.target, staged.Manifest.ID)

	// The successor has a new signing key, and does not trust the old one.
	cluster.target, cluster.head = New(store, generateSigningOptions(t)), staged
	cluster.changeCoordinator()
	mustSucceed(t, cluster.target.PublishStatement(t.Context(), staged))
	cluster.expectResolved(Latest, cluster.publishCut(KindManual))
}

func TestOnlyOneForkExtendsTheSequence(t *testing.T) {
	for _, leadCount := range []int{1, 2, 20} {
		original := newModelCluster(t, New(newMapDriver(), Options{}), "c", 1)
		original.publishCut(KindPoint)
		copied := original.fork()
		decided, err := copied.writer.Stage(t.Context(), copied.head, Change{Cut: copied.prepareCut(KindManual)})
		mustSucceed(t, err)
		for range leadCount {
			original.publish(Change{Cut: original.prepareCut(KindPoint), OldestNumber: original.head.Number})
			_, err := NewCollector(original.target).Collect(t.Context(), Collection{Head: original.head})
			mustSucceed(t, err)
		}
		for _, err := range []error{copied.target.PublishStatement(t.Context(), decided), copied.tryPublish(Change{})} {
			if !errors.Is(err, ErrForked) {
				t.Errorf("%d statements behind: error = %v, expected ErrForked", leadCount, err)
			}
		}
		expectListed(t, original.target)
		original.expectResolved("@now", *original.head.Manifest)
	}
}

// pausingDriver calls pause before it creates a statement.
type pausingDriver struct {
	*mapDriver
	pause func()
}

func (p pausingDriver) Create(ctx context.Context, name string) (driver.Writer, error) {
	if strings.HasPrefix(name, sequencePrefix) {
		p.pause()
	}
	return p.mapDriver.Create(ctx, name)
}

func TestForkThatWritesAFreedNumberLoses(t *testing.T) {
	store := newMapDriver()
	original := newModelCluster(t, New(store, Options{}), "c", 1)
	original.publishCut(KindPoint)
	copied := original.fork()
	copied.target = New(pausingDriver{store, func() {
		original.publishCut(KindPoint)
		original.publish(Change{OldestNumber: original.head.Number + 1})
		_, err := NewCollector(original.target).Collect(t.Context(), Collection{Head: original.head})
		mustSucceed(t, err)
	}}, Options{})
	if err := copied.tryPublish(Change{}); !errors.Is(err, ErrForked) {
		t.Errorf("error = %v, expected ErrForked", err)
	}
}

func TestStageRefusesACutThatDoesNotContinueItsChains(t *testing.T) {
	cluster := newModelCluster(t, New(newMapDriver(), Options{}), "c", 1)
	for range 10 {
		cluster.publishCut(KindPoint)
	}
	decidedIndex := cluster.decidedIndexes[0]
	_, recipients := generateIdentity(t)
	for expectedText, change := range map[string]func(*Cut){
		"do not continue": func(cut *Cut) {
			cut.Shards[0] = Shard{ID: 1, AfterIndex: decidedIndex + 1, AppliedIndex: decidedIndex + 2}
		},
		"its chain at":    func(cut *Cut) { cut.Shards[0] = Shard{ID: 1, AfterIndex: 1, AppliedIndex: decidedIndex - 1} },
		"same generation": func(cut *Cut) { cut.Manifest.Generation++ },
		"recipients":      func(cut *Cut) { cut.Manifest.Recipients = recipients },
		"is not higher":   func(cut *Cut) { cut.Manifest.ID = FormatID("c", 1) },
		"unknown kind":    func(cut *Cut) { cut.Manifest.Kind = "other" },
		"without a base": func(cut *Cut) {
			cut.Shards[0] = Shard{ID: 1, AppliedIndex: 2, Pieces: []Piece{{Pack: Pack{SnapshotID: "c-000001"}, AfterIndex: 1, AppliedIndex: 2}}}
		},
	} {
		cut := cluster.prepareCut(KindPoint)
		change(cut)
		if err := cluster.tryPublish(Change{Cut: cut}); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error = %v, expected %q", err, expectedText)
		}
	}
}

func TestSnapshotDoesNotBuildOnALostTable(t *testing.T) {
	store := newMapDriver()
	cluster := newModelCluster(t, New(store, Options{}), "c", 1)
	for range 3 {
		cluster.publishCut(KindPoint)
	}
	deleteObject(t, store, cluster.head.Manifest.Tables[0].getPiece().Pack.GetPath())
	if err := cluster.tryPublish(Change{Cut: cluster.prepareCut(KindManual)}); !errors.Is(err, ErrChainDamaged) {
		t.Fatalf("error = %v, expected ErrChainDamaged", err)
	}
	clear(cluster.decidedIndexes)
	cluster.expectResolved(Latest, cluster.publishCut(KindManual))
}

func TestMetadataOfAPointDoesNotGrowWithTheSequence(t *testing.T) {
	store := newMapDriver()
	cluster := newModelCluster(t, New(store, Options{}), "c", 1)
	var points []Manifest
	for range 1000 {
		points = append(points, cluster.publishCut(KindPoint))
		if tableCount := len(cluster.head.Manifest.Tables); tableCount > 16 || len(cluster.head.Encoded) > 4<<10 {
			t.Fatalf("statement %d has %d tables and %d bytes, expected at most 16 and 4 KiB", cluster.head.Number, tableCount, len(cluster.head.Encoded))
		}
	}
	store.readCount = 0
	if manifest, err := NewSelector(cluster.target).Resolve(t.Context(), formatTimeSelector(points[333].CutTime), ""); manifest.ID != points[333].ID || store.readCount > 13 {
		t.Errorf("found %q with error %v in %d reads, expected %s in at most 13", manifest.ID, err, store.readCount, points[333].ID)
	}
}

func TestLatestAndTimeSkipDataThatARestoreReplaced(t *testing.T) {
	cluster := newModelCluster(t, New(newMapDriver(), Options{}), "c", 1)
	snapshot, point := cluster.publishCut(KindScheduled), cluster.publishCut(KindPoint)
	var replaced []Manifest
	for _, kind := range []Kind{KindPoint, KindScheduled} {
		cut := cluster.prepareCut(kind)
		cut.Manifest.IsReplaced = true
		cluster.publish(Change{Cut: cut})
		replaced = append(replaced, *cluster.head.Manifest)
	}
	cluster.expectResolved(replaced[0].ID, replaced[0])
	safety := cluster.publishCut(KindSafety)
	cluster.expectResolved(Latest, snapshot)
	cluster.expectResolved("@now", point)
	cluster.expectResolved(formatTimeSelector(safety.CutTime), point)
	cluster.expectResolved(safety.ID, safety)
	cluster.expectResolved(point.ID, point)
	if _, err := NewSelector(cluster.target).Resolve(t.Context(), formatTimeSelector(snapshot.CutTime.Add(-1)), ""); !errors.Is(err, ErrNotFound) {
		t.Errorf("error before the first cut = %v, expected ErrNotFound", err)
	}
	after := cluster.publishCut(KindPoint)
	window, err := NewSelector(cluster.target).ReadRecoveryWindow(t.Context(), "")
	if err != nil || window.EarliestTime != snapshot.CutTime || window.LatestTime != after.CutTime || !slices.Equal(window.Gaps, []Gap{{point.CutTime, after.CutTime}}) {
		t.Errorf("window = %+v with error %v, expected one gap around the restore", window, err)
	}
	if expected := []ReplacedPeriod{{replaced[0].CutTime, safety.CutTime, safety.ID}}; !slices.Equal(window.Replaced, expected) {
		t.Errorf("replaced periods = %v, expected %v", window.Replaced, expected)
	}
	cluster.expectResolved(formatTimeSelector(safety.CutTime), point)
}

func TestDeletedSnapshotStaysARecoveryPointUntilItExpires(t *testing.T) {
	cluster := newModelCluster(t, New(newMapDriver(), Options{}), "c", 1)
	deleted := cluster.publishCut(KindManual)
	clear(cluster.decidedIndexes)
	cluster.publish(Change{Cut: cluster.prepareCut(KindPoint), Events: []Event{{Kind: EventDeletion, Snapshot: deleted.GetLink()}}})
	_, err := NewCollector(cluster.target).Collect(t.Context(), Collection{Head: cluster.head, Deleted: []Link{deleted.GetLink()}})
	mustSucceed(t, err)
	cluster.expectResolved(formatTimeSelector(deleted.CutTime), deleted)
	_, err = cluster.target.ReadLinkedManifest(t.Context(), deleted.GetLink())
	mustSucceed(t, err)
	_, idErr := NewSelector(cluster.target).Resolve(t.Context(), deleted.ID, "")
	cluster.publish(Change{OldestNumber: cluster.head.Number})
	_, expiredErr := cluster.target.ReadLinkedManifest(t.Context(), deleted.GetLink())
	if !errors.Is(idErr, ErrNotFound) || !errors.Is(expiredErr, ErrNotFound) {
		t.Errorf("errors = %v by id and %v after the expiry, expected ErrNotFound", idErr, expiredErr)
	}
}

func TestTimeSelectsTheNewestCutWhenTheClockSteps(t *testing.T) {
	cluster := newModelCluster(t, New(newMapDriver(), Options{}), "c", 1)
	var cuts []Manifest
	for index := range 100 {
		if index%7 == 0 {
			cluster.now = firstCutTime.Add(time.Duration(cluster.random.IntN(300)) * time.Second)
			cluster.publish(Change{})
		}
		cuts = append(cuts, cluster.publishCut(KindPoint))
	}
	for _, cut := range cuts {
		var expected Manifest
		var expectedIDs, visitedIDs []string
		from := cut.CutTime.Add(-20 * time.Second)
		for _, other := range cuts {
			if !other.CutTime.After(cut.CutTime) {
				expected = other
				if !other.CutTime.Before(from) {
					expectedIDs = append(expectedIDs, other.ID)
				}
			}
		}
		cluster.expectResolved(formatTimeSelector(cut.CutTime), expected)
		err := cluster.target.VisitPoints(t.Context(), "c", from, cut.CutTime, func(manifest Manifest) error {
			visitedIDs = append(visitedIDs, manifest.ID)
			return nil
		})
		if err != nil || !slices.Equal(visitedIDs, expectedIDs) {
			t.Fatalf("visited %v with error %v, expected %v", visitedIDs, err, expectedIDs)
		}
	}
}

func TestDamagedStatementCostsOnlyTheTimesThatItDecides(t *testing.T) {
	store := newMapDriver()
	cluster := newModelCluster(t, New(store, Options{}), "c", 1)
	var points []Manifest
	for range 20 {
		points = append(points, cluster.publishCut(KindPoint))
	}
	for damagedIndex := range points {
		name := formatStatementName("c", uint64(damagedIndex+1))
		store.objects[name][50] ^= 1
		for index, point := range points {
			manifest, err := NewSelector(cluster.target).Resolve(t.Context(), formatTimeSelector(point.CutTime.Add(time.Second)), "")
			if mayFail := index == damagedIndex || index == damagedIndex-1; manifest.ID != point.ID && (err == nil || !mayFail) {
				t.Fatalf("with statement %d damaged, point %d = %q with error %v, expected %s", damagedIndex+1, index+1, manifest.ID, err, point.ID)
			}
		}
		store.objects[name][50] ^= 1
	}
}

func TestSharedRepositoryNeedsASourceCluster(t *testing.T) {
	source := New(newMapDriver(), Options{})
	production := newModelCluster(t, source, "production", 1)
	snapshot := production.publishCut(KindScheduled)
	drill := newModelCluster(t, source, NewForkID("drill", 7), 2)
	drill.publish(Change{})
	production.expectResolved("@now", snapshot)
	drill.publishCut(KindPoint)
	production.expectResolved(Latest, snapshot)
	drillSnapshot := drill.publishCut(KindScheduled)
	for _, selector := range []string{Latest, "@now"} {
		if _, err := NewSelector(source).Resolve(t.Context(), selector, ""); !errors.Is(err, ErrAmbiguous) || !strings.Contains(err.Error(), snapshot.ID) || !strings.Contains(err.Error(), drill.id) {
			t.Errorf("%s: error = %v, expected ErrAmbiguous with both choices", selector, err)
		}
		for clusterID, expectedID := range map[string]string{"production": snapshot.ID, "drill": drillSnapshot.ID, drill.id: drillSnapshot.ID, "prod": ""} {
			if manifest, err := NewSelector(source).Resolve(t.Context(), selector, clusterID); manifest.ID != expectedID {
				t.Errorf("%s of %s = %q with error %v, expected %q", selector, clusterID, manifest.ID, err, expectedID)
			}
		}
	}
	if _, err := NewSelector(source).Resolve(t.Context(), snapshot.ID, "drill"); err == nil {
		t.Error("an id of another cluster than the source cluster was accepted")
	}
}

func TestUnverifiedMarkersHideNoSnapshot(t *testing.T) {
	store, options := newMapDriver(), generateSigningOptions(t)
	source := New(store, options)
	publishSeries(t, source, "c", 1, 2)
	for kind, bodies := range map[string][]document{
		deletionKind: {Deletion{ID: "c-000002"}},
		failureKind:  {failureRecord{ID: "c-000002"}, failureRecord{ID: "c-000002", SequenceNumber: 9}},
	} {
		for _, body := range bodies {
			for _, reader := range []*Repository{source, New(store, Options{})} {
				store.objects[body.getObjectName()] = nil
				expectListed(t, reader, "c-000001", "c-000002")
				replaceEnvelope(t, store, kind, body.getObjectName(), body, nil)
				expectListed(t, reader, "c-000001", "c-000002")
			}
		}
	}
	// Nor does a forged record keep the cluster from storing its own.
	mustSucceed(t, appendEvent(t, source, EventDeletion, "c-000002", ""))
	expectListed(t, source, "c-000001")
}

func TestLatestRefusesToSkipARemovedManifest(t *testing.T) {
	source := New(newMapDriver(), Options{})
	publishSeries(t, source, "c", 1, 2, 3)
	for _, id := range []string{"c-000003", "c-000002"} {
		deleteObject(t, source.driver, formatManifestName(id))
		if latest, err := NewSelector(source).Resolve(t.Context(), Latest, ""); err == nil || !strings.Contains(err.Error(), "c-000003") {
			t.Errorf("latest = %q with error %v, expected an error that names c-000003", latest.ID, err)
		}
	}
}

func TestClusterKeysRequireSignaturesOfThatClusterOnly(t *testing.T) {
	store, options := newMapDriver(), generateSigningOptions(t)
	own := publishSeries(t, New(store, options), "own", 1)[0]
	publishSeries(t, New(store, Options{}), "other", 1)
	reader := New(store, Options{GetClusterKeys: func(id string) []ed25519.PublicKey {
		return map[string][]ed25519.PublicKey{"own": options.PublicKeys}[id]
	}})
	expectListed(t, reader, "other-000001", own.ID)
	replaceEnvelope(t, store, manifestKind, own.getObjectName(), own, nil)
	if _, err := NewSelector(reader).Resolve(t.Context(), own.ID, ""); !errors.Is(err, ErrBadSignature) {
		t.Errorf("error = %v, expected ErrBadSignature", err)
	}
}

func TestHistoryOutlivesItsStatements(t *testing.T) {
	cluster := newModelCluster(t, New(newMapDriver(), generateSigningOptions(t)), "c", 1)
	first, second := cluster.publishCut(KindManual).GetLink(), cluster.publishCut(KindManual).GetLink()
	cluster.publish(Change{Events: []Event{
		{Kind: EventHold, Snapshot: first, Reason: "audit"}, {Kind: EventHold, Snapshot: second, Reason: "audit <\xff>"},
		{Kind: EventPolicy, Policy: json.RawMessage(`{ "keep": "<1" }`), Time: time.Now()},
	}})
	cluster.publish(Change{Events: []Event{{Kind: EventRelease, Snapshot: first, Reason: "audit"}, {Kind: EventDeletion, Snapshot: first}}})
	cluster.publish(Change{Cut: cluster.prepareCut(KindPoint), OldestNumber: maxSequenceNumber})
	_, err := NewCollector(cluster.target).Collect(t.Context(), Collection{Head: cluster.head, Retained: []Link{second}, Deleted: []Link{first}})
	mustSucceed(t, err)
	state, err := cluster.target.ReadClusterState(t.Context(), "c")
	if err != nil || len(state.Snapshots) != 1 || state.Snapshots[0].Snapshot != second || len(state.Holds) != 1 || state.Holds[0].Snapshot != second || state.Policy == nil {
		t.Errorf("state = %+v with error %v, expected one held snapshot and a policy", state, err)
	}
}

func TestSignedHeadCoversEarlierHistoryOnlyThroughItsHashes(t *testing.T) {
	store := newMapDriver()
	publishSeries(t, New(store, Options{}), "c", 1, 2)
	signing := New(store, generateSigningOptions(t))
	mustSucceed(t, appendEvent(t, signing.withoutSignatureChecks(), EventDeletion, "c-000001", ""))
	if history, err := signing.ReadHistory(t.Context(), "c"); err != nil || len(history.Events) != 3 || len(history.Problems) > 0 {
		t.Errorf("history = %+v with error %v, expected 3 events", history, err)
	}
	deleteObject(t, store, formatHistoryName("c", 2))
	if history, err := signing.ReadHistory(t.Context(), "c"); err != nil || len(history.Events) != 1 || !errors.Is(errors.Join(history.Problems...), ErrBadSignature) {
		t.Errorf("history = %+v with error %v, expected the unsigned record before the gap to be refused", history, err)
	}
}

func TestUnknownVersionsAndKindsAreNotDamage(t *testing.T) {
	store := newMapDriver()
	cluster := newModelCluster(t, New(store, Options{}), "c", 1)
	cluster.publishCut(KindManual)
	original := string(cluster.head.Encoded)
	for _, stored := range []envelope{
		{version: 3, document: []byte(original)},
		{version: 2, document: []byte(strings.Replace(original, `"kind":"snapshot"`, `"kind":"future"`, 1))},
		{version: 2, document: []byte(strings.Replace(original, `"kind":"manual"`, `"kind":"future"`, 1))},
	} {
		stored.kind = statementKind
		store.objects[cluster.head.getObjectName()] = stored.encode(nil)
		if _, err := NewSelector(cluster.target).Resolve(t.Context(), "@now", ""); !errors.Is(err, base.ErrUnknownVersion) || IsDamage(err) {
			t.Errorf("error = %v, expected ErrUnknownVersion and no damage", err)
		}
	}
}

func TestParseTimeAcceptsCommonSpellingsAndNeedsAZone(t *testing.T) {
	expected := time.Date(2027, 3, 1, 14, 36, 0, 0, time.UTC)
	for _, text := range []string{"2027-03-01T14:36:00Z", " 2027-03-01t14:36:00.000z\r\n", "2027-03-01 15:36:00+01", "2027-03-01T09:36-05:00", "2027-03-01T16:36:00+0200"} {
		if parsed, err := ParseTime(text); err != nil || !parsed.Equal(expected) {
			t.Errorf("ParseTime(%q) = %s, %v, expected %s", text, parsed, err, expected)
		}
	}
	for _, text := range []string{"", "2027-03-01", "2027-03-01T14:36:00", "1803911760"} {
		if _, err := ParseTime(text); err == nil {
			t.Errorf("ParseTime(%q) succeeded, expected an error", text)
		}
	}
}

func FuzzStatement(f *testing.F) {
	cluster := newModelCluster(f, New(newMapDriver(), Options{}), "c", 1)
	cluster.publishCut(KindManual)
	f.Add(cluster.head.Encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		store := newMapDriver()
		store.objects[clusterPrefix+"c"] = nil
		store.objects[formatStatementName("c", 1)] = envelope{kind: statementKind, version: formatVersion, document: data}.encode(nil)
		source := New(store, Options{})
		_, _ = source.ReadHistory(t.Context(), "c")
		if manifest, err := NewSelector(source).Resolve(t.Context(), "@now", ""); err == nil && (manifest.validate() != nil || getClusterID(manifest.ID) != "c") {
			t.Fatalf("accepted the invalid manifest %+v", manifest)
		}
	})
}
