package repository

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

var firstCutTime = time.Date(2027, 1, 1, 0, 0, 0, 1, time.UTC)

// publishSeries publishes one snapshot per element of cutHours, with attempt numbers from 1.
func publishSeries(t *testing.T, target *Repository, clusterID string, cutHours ...int) []Manifest {
	t.Helper()
	var manifests []Manifest
	for index, hours := range cutHours {
		id := FormatID(clusterID, uint64(index+1))
		shards := []Shard{{ID: 1, AppliedIndex: 1, Pieces: writePack(t, target, id, nil, recordSet{"key": []byte(id)})}}
		manifest, err := target.WriteSnapshot(t.Context(), Manifest{ID: id, ShardCount: 1, CutTime: firstCutTime.Add(time.Duration(hours) * time.Hour)}, shards)
		mustSucceed(t, err)
		manifests = append(manifests, manifest)
	}
	return manifests
}

// appendEvent publishes an event about the snapshot id.
func appendEvent(t *testing.T, target *Repository, kind EventKind, id, reason string) error {
	head, err := target.ReadHead(t.Context(), getClusterID(id))
	if err == nil {
		_, err = target.AppendChange(t.Context(), getClusterID(id), head, Change{Events: []Event{{Kind: kind, Snapshot: Link{ID: id}, Reason: reason}}})
	}
	return err
}

// replaceEnvelope stores body with a valid checksum, as anyone with write access can.
func replaceEnvelope(t testing.TB, store driver.Driver, kind string, name string, body document, key ed25519.PrivateKey) {
	t.Helper()
	encoded, err := json.Marshal(body)
	mustSucceed(t, err)
	deleteObject(t, store, name)
	mustSucceed(t, driver.WriteObject(t.Context(), store, name, envelope{kind: kind, version: formatVersion, document: encoded}.encode(key)))
}

func deleteObject(t testing.TB, store driver.Driver, name string) {
	t.Helper()
	_, err := store.Delete(t.Context(), name)
	mustSucceed(t, err)
}

func expectListed(t *testing.T, source *Repository, expectedIDs ...string) Listing {
	t.Helper()
	listing, err := source.ListSnapshots(t.Context())
	mustSucceed(t, err)
	var ids []string
	for _, manifest := range listing.Manifests {
		ids = append(ids, manifest.ID)
	}
	if !slices.Equal(ids, expectedIDs) {
		t.Fatalf("listed ids = %v, expected %v", ids, expectedIDs)
	}
	if len(ids) == 0 {
		return listing
	}
	if latest, err := NewSelector(source).Resolve(t.Context(), Latest, getClusterID(ids[len(ids)-1])); latest.ID != ids[len(ids)-1] {
		t.Fatalf("latest = %q with error %v, expected the last of %v", latest.ID, err, ids)
	}
	return listing
}

func generateSigningOptions(t *testing.T) Options {
	t.Helper()
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	mustSucceed(t, err)
	return Options{SigningKey: privateKey, PublicKeys: []ed25519.PublicKey{publicKey}}
}

func TestStageRefusesWrongCoverage(t *testing.T) {
	source := mustOpen(t, t.TempDir(), Options{})
	foreign := writePack(t, source, "other-000001", nil, recordSet{})
	elsewhere := writePack(t, mustOpen(t, t.TempDir(), Options{}), "c-000001", nil, recordSet{})
	for name, shards := range map[string][]Shard{
		"missing shard":          {{ID: 1}},
		"duplicate shard":        {{ID: 1}, {ID: 1}},
		"extra shard":            {{ID: 1}, {ID: 2}, {ID: 3}},
		"pack of other cluster":  {{ID: 1}, {ID: 2, AppliedIndex: 1, Pieces: foreign}},
		"pack in other location": {{ID: 1}, {ID: 2, AppliedIndex: 1, Pieces: elsewhere}},
		"piece after the cut":    {{ID: 1}, {ID: 2, Pieces: writePack(t, source, "c-000002", nil, recordSet{})}},
	} {
		if _, err := source.WriteSnapshot(t.Context(), Manifest{ID: "c-000003", ShardCount: 2}, shards); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestListFollowsAttemptOrderWhenClockStepsBack(t *testing.T) {
	source := mustOpen(t, t.TempDir(), Options{})
	publishSeries(t, source, "a", 1, 9, 4)
	publishSeries(t, source, "b", 2, 5)
	expectListed(t, source, "a-000001", "b-000001", "a-000002", "a-000003", "b-000002")
	if compareIDs(FormatID("a", 999999), FormatID("a", 1000000)) >= 0 {
		t.Error("attempt 1000000 sorts before attempt 999999")
	}
}

func TestDamagedManifestBlocksNothingElse(t *testing.T) {
	directory := t.TempDir()
	source := mustOpen(t, directory, generateSigningOptions(t))
	publishSeries(t, source, "c", 1, 2, 3)
	reader := mustOpen(t, directory, Options{})
	path := filepath.Join(directory, formatManifestName("c-000002"))
	original, err := os.ReadFile(path)
	mustSucceed(t, err)
	for offset := range original {
		damaged := bytes.Clone(original)
		damaged[offset] ^= 1
		mustSucceed(t, os.WriteFile(path, damaged, 0o600))
		if _, err := NewSelector(reader).Resolve(t.Context(), "c-000002", ""); !IsDamage(err) {
			t.Fatalf("bit flip at offset %d: error = %v, expected damage", offset, err)
		}
	}
	if unreadable := expectListed(t, reader, "c-000001", "c-000003").Unreadable; len(unreadable) != 1 || unreadable[0].ID != "c-000002" {
		t.Errorf("unreadable manifests = %v, expected c-000002", unreadable)
	}
	mustSucceed(t, appendEvent(t, source, EventDeletion, "c-000002", ""))
	mustSucceed(t, newMarkerStore(source).deleteManifest(t.Context(), "c-000002"))
	if report, err := NewAuditor(source).VerifySeries(t.Context(), "c-000003"); err != nil || !slices.Equal(report.UnlinkedIDs, []string{"c-000002"}) {
		t.Errorf("series report = %+v with error %v, expected c-000002 to be unlinked", report, err)
	}
	mustSucceed(t, os.Truncate(filepath.Join(directory, formatManifestName("c-000003")), 0))
	if latest, err := NewSelector(reader).Resolve(t.Context(), Latest, ""); err == nil {
		t.Errorf("latest = %s, expected an error instead of an older snapshot", latest.ID)
	}
}

func TestFailedAndDeletedSnapshotsLeaveTheList(t *testing.T) {
	source := mustOpen(t, t.TempDir(), Options{})
	publishSeries(t, source, "c", 1, 2, 3)
	for range 2 {
		mustSucceed(t, appendEvent(t, source, EventDamage, "c-000002", strings.Repeat("\x00", 1<<20)))
		mustSucceed(t, appendEvent(t, source, EventDeletion, "c-000003", ""))
	}
	if failedIDs := expectListed(t, source, "c-000001").FailedIDs; !slices.Equal(failedIDs, []string{"c-000002"}) {
		t.Errorf("failed ids = %v, expected c-000002", failedIDs)
	}
	for id, expected := range map[string]error{"c-000002": ErrFailed, "c-000003": ErrNotFound, "c-000004": ErrNotFound} {
		if _, err := NewSelector(source).Resolve(t.Context(), id, ""); !errors.Is(err, expected) {
			t.Errorf("%s: error = %v, expected %v", id, err, expected)
		}
	}
	mustSucceed(t, appendEvent(t, source, EventRepair, "c-000002", ""))
	expectListed(t, source, "c-000001", "c-000002")
}

func TestUnmountedDirectoryIsNotDamage(t *testing.T) {
	source := mustOpen(t, t.TempDir(), Options{})
	manifest := publishSeries(t, source, "c", 1)[0]
	shards, err := source.ReadShards(t.Context(), manifest)
	mustSucceed(t, err)
	head, err := source.ReadHead(t.Context(), "c")
	mustSucceed(t, err)
	for _, directory := range []string{t.TempDir(), filepath.Join(t.TempDir(), "absent")} {
		unmounted := mustOpen(t, directory, Options{})
		_, manifestErr := NewSelector(unmounted).Resolve(t.Context(), manifest.ID, "")
		_, shardsErr := unmounted.ReadShards(t.Context(), manifest)
		_, chainErr := readChain(t.Context(), unmounted, shards[0].Pieces)
		packErr := NewPackChecker(unmounted).CheckPack(t.Context(), shards[0].Pieces[0].Pack, nil)
		_, collectErr := NewCollector(unmounted).Collect(t.Context(), Collection{Head: head})
		_, stageErr := unmounted.NewSequenceWriter("c").Stage(t.Context(), head, Change{})
		for index, err := range []error{manifestErr, shardsErr, chainErr, packErr, collectErr, stageErr, unmounted.CheckCluster(t.Context(), "c")} {
			if err == nil || IsDamage(err) {
				t.Errorf("error %d = %v, expected one that is not damage", index, err)
			}
		}
	}
}

func TestSeriesDetectsTampering(t *testing.T) {
	options := generateSigningOptions(t)
	manifestName := formatManifestName("c-000003")
	replaceManifest := func(t *testing.T, store driver.Driver, body Manifest, key ed25519.PrivateKey) {
		replaceEnvelope(t, store, manifestKind, manifestName, body, key)
	}
	for name, test := range map[string]struct {
		tamper   func(t *testing.T, store driver.Driver, manifests []Manifest)
		expected error
	}{
		"nothing": {func(*testing.T, driver.Driver, []Manifest) {}, nil},
		"removed manifest": {func(t *testing.T, store driver.Driver, _ []Manifest) {
			deleteObject(t, store, manifestName)
		}, ErrNotFound},
		"removed first manifest": {func(t *testing.T, store driver.Driver, _ []Manifest) {
			deleteObject(t, store, formatManifestName("c-000001"))
		}, ErrNotFound},
		"removed deletion record": {func(t *testing.T, store driver.Driver, _ []Manifest) {
			deleteObject(t, store, "deletions/c-000002.deleted")
		}, ErrNotFound},
		"stripped signature": {func(t *testing.T, store driver.Driver, manifests []Manifest) {
			replaceManifest(t, store, manifests[2], nil)
		}, ErrBadSignature},
		"other signer": {func(t *testing.T, store driver.Driver, manifests []Manifest) {
			replaceManifest(t, store, manifests[2], generateSigningOptions(t).SigningKey)
		}, ErrBadSignature},
		"copy of another manifest": {func(t *testing.T, store driver.Driver, manifests []Manifest) {
			replaceManifest(t, store, manifests[3], options.SigningKey)
		}, base.ErrCorrupt},
		"rewritten with the right key": {func(t *testing.T, store driver.Driver, manifests []Manifest) {
			manifests[2].Generation++
			replaceManifest(t, store, manifests[2], options.SigningKey)
		}, base.ErrCorrupt},
		"unsigned deletion record": {func(t *testing.T, store driver.Driver, manifests []Manifest) {
			deleteObject(t, store, manifestName)
			replaceEnvelope(t, store, deletionKind, "deletions/c-000003.deleted", Deletion{ID: "c-000003", ManifestHash: manifests[2].GetLink().Hash}, nil)
		}, ErrBadSignature},
		"unsigned failure record": {func(t *testing.T, store driver.Driver, _ []Manifest) {
			replaceEnvelope(t, store, failureKind, "snapshots/c-000003.failed", failureRecord{ID: "c-000003"}, nil)
		}, ErrBadSignature},
		"removed newest manifest": {func(t *testing.T, store driver.Driver, _ []Manifest) {
			deleteObject(t, store, formatManifestName("c-000004"))
		}, ErrNotFound},
		"removed history record": {func(t *testing.T, store driver.Driver, _ []Manifest) {
			deleteObject(t, store, formatHistoryName("c", 2))
		}, ErrNotFound},
		"history rewritten with the right key": {func(t *testing.T, store driver.Driver, _ []Manifest) {
			replaceEnvelope(t, store, historyKind, formatHistoryName("c", 1), historyRecord{ClusterID: "c", Number: 1}, options.SigningKey)
		}, base.ErrCorrupt},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			source := mustOpen(t, directory, options)
			manifests := publishSeries(t, source, "c", 1, 2, 3, 4)
			publishSeries(t, mustOpen(t, directory, Options{}), "unsigned", 1)
			mustSucceed(t, appendEvent(t, source, EventDeletion, "c-000002", "retention"))
			mustSucceed(t, newMarkerStore(source).deleteManifest(t.Context(), "c-000002"))
			test.tamper(t, source.driver, manifests)
			report, err := NewAuditor(source).VerifySeries(t.Context(), "c-000004")
			if !errors.Is(err, test.expected) {
				t.Fatalf("error = %v, expected %v", err, test.expected)
			}
			if expected := (SeriesReport{ManifestCount: 3, DeletedCount: 1, Newest: manifests[3].GetLink(), History: HistoryLink{5, report.History.Hash}}); err == nil && !reflect.DeepEqual(report, expected) {
				t.Fatalf("report = %+v, expected %+v", report, expected)
			}
		})
	}
}

func TestSigningCannotBeDropped(t *testing.T) {
	directory := t.TempDir()
	publishSeries(t, mustOpen(t, directory, generateSigningOptions(t)), "c", 1)
	keyless := mustOpen(t, directory, Options{})
	_, stageErr := keyless.WriteSnapshot(t.Context(), Manifest{ID: "c-000002", ShardCount: 1}, []Shard{{ID: 1}})
	for _, err := range []error{stageErr, appendEvent(t, keyless, EventDeletion, "c-000001", ""), appendEvent(t, keyless, EventDamage, "c-000001", "")} {
		if err == nil || !strings.Contains(err.Error(), "--signing-key-file") {
			t.Errorf("error = %v, expected one that names --signing-key-file", err)
		}
	}
	expectListed(t, keyless, "c-000001")
}

func TestHostileShardTablesAreRefusedInBoundedMemory(t *testing.T) {
	valid := Piece{Pack: Pack{SnapshotID: "c-000001", Name: "pack", Size: 100}, Length: 100, RootLength: 10}
	encode := func(change func(*Piece), pieceCount int) []byte {
		piece := valid
		change(&piece)
		return encodeFormat1Table(format1Table{shards: []Shard{{ID: 1, Pieces: slices.Repeat([]Piece{piece}, pieceCount)}}, inheritedCounts: []int{0}})
	}
	_, err := decodeFormat1Table(encode(func(*Piece) {}, maxFormat1ChainLength))
	mustSucceed(t, err)
	for name, table := range map[string][]byte{
		"parent directory in the name": encode(func(piece *Piece) { piece.Pack.Name = "../../x" }, 1),
		"dot dot as the name":          encode(func(piece *Piece) { piece.Pack.Name = ".." }, 1),
		"absolute snapshot id":         encode(func(piece *Piece) { piece.Pack.SnapshotID = "/c-000001" }, 1),
		"piece beyond the pack":        encode(func(piece *Piece) { piece.Offset = 1 }, 1),
		"negative length":              encode(func(piece *Piece) { piece.Length = -1 }, 1),
		"chain too long":               encode(func(*Piece) {}, maxFormat1ChainLength+1),
		"piece needs too much memory":  encode(func(piece *Piece) { piece.MemoryBytes = 1 << 40 }, 1),
		"base table outside":           encodeFormat1Table(format1Table{bases: []format1TableReference{{snapshotID: "../c-000001"}}}),
		"inherited without a base":     encodeFormat1Table(format1Table{shards: []Shard{{ID: 1}}, inheritedCounts: []int{1}}),
		"huge pack count":              appendCompressed(nil, base.AppendUvarints(nil, shardTableVersion, 0, 1<<40)),
		"huge shard count":             appendCompressed(nil, base.AppendUvarints(nil, shardTableVersion, 0, 0, 1<<40)),
		"frame that states 1 TiB":      []byte("\x28\xb5\x2f\xfd\xe0\x00\x00\x00\x00\x00\x01\x00\x00\x01\x00\x00"),
		"bomb after a small frame":     appendCompressed(encodeFormat1Table(format1Table{}), make([]byte, 64<<20)),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := decodeFormat1Table(table)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, base.ErrCorrupt) || allocated > 8<<20 {
			t.Errorf("%s: error = %v after allocating %d bytes, expected ErrCorrupt and under 8 MiB", name, err, allocated)
		}
	}
	if _, err := NewSelector(mustOpen(t, t.TempDir(), Options{})).Resolve(t.Context(), "../c-000001", ""); err == nil || IsDamage(err) {
		t.Errorf("error = %v, expected an invalid id", err)
	}
}

func TestKeyFilesTolerateEditorsAndHideSecrets(t *testing.T) {
	signing, err := GenerateSigningKey()
	mustSucceed(t, err)
	encryption, err := GenerateEncryptionKey()
	mustSucceed(t, err)
	writeEdited := func(data []byte) string {
		path := filepath.Join(t.TempDir(), "key")
		mustSucceed(t, os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(data), "\n", " \r\n")+"\r\n"), 0o600))
		return path
	}
	options, err := KeyFiles{[]string{writeEdited(encryption.Secret)}, writeEdited(signing.Secret), []string{writeEdited(signing.Public)}}.Load()
	if err != nil || len(options.Identities) != 1 || !options.GetSigningPublicKey().Equal(options.PublicKeys[0]) {
		t.Fatalf("keys with a byte-order mark and CRLF did not load: %v", err)
	}
	recipient := strings.TrimSpace(string(encryption.Public))
	if recipients, err := ReadRecipients([]string{recipient, writeEdited(encryption.Public)}); err != nil || !slices.Equal(recipients, []string{recipient, recipient}) {
		t.Errorf("recipients = %v with error %v, expected %s twice", recipients, err, recipient)
	}
	secret := strings.Split(string(encryption.Secret), "\n")[1]
	_, argumentErr := ReadRecipients([]string{secret})
	_, fileErr := ReadRecipients([]string{writeEdited(encryption.Secret)})
	_, typoErr := KeyFiles{IdentityFiles: []string{writeEdited([]byte(secret + "X"))}}.Load()
	_, swappedErr := KeyFiles{PublicKeyFiles: []string{writeEdited(signing.Secret)}}.Load()
	for index, err := range []error{argumentErr, fileErr, typoErr, swappedErr} {
		if err == nil || strings.Contains(err.Error(), secret[20:40]) {
			t.Errorf("error %d = %v, expected one without the secret", index, err)
		}
	}
}

func FuzzManifest(f *testing.F) {
	seed := Manifest{ID: "c-000002", ShardCount: 1, ShardTableSize: 1, Predecessor: Link{ID: "c-000001"}}.getEnvelope()
	f.Add(seed.document)
	f.Add(seed.encode(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		// The envelope lets the input pass the checksum and reach the JSON decoder.
		for _, stored := range [][]byte{data, envelope{kind: manifestKind, version: 1, document: data}.encode(nil)} {
			manifest, err := New(memoryStore{data: stored}, Options{}).loadManifest(t.Context(), "c-000002")
			if err == nil && (manifest.ID != "c-000002" || manifest.ShardCount < 1 || manifest.ShardTableSize < 1 && len(manifest.Tables) == 0) {
				t.Fatalf("accepted the invalid manifest %+v", manifest)
			}
		}
	})
}

func FuzzShardTable(f *testing.F) {
	piece := Piece{Pack: Pack{SnapshotID: "c-000001", Name: "pack", Size: 100}, Length: 100, RootLength: 10}
	seedShards := []Shard{{ID: 1, Pieces: []Piece{piece}}, {ID: 2}}
	seed, err := decompress(nil, encodeFormat1Table(format1Table{shards: seedShards, inheritedCounts: []int{0, 0}}), maxShardTableBytes)
	mustSucceed(f, err)
	f.Add(seed)
	f.Add(EncodeShards(seedShards))
	f.Fuzz(func(t *testing.T, data []byte) {
		shards, err := DecodeShards(data)
		if err != nil {
			table, _ := decodeFormat1Table(appendCompressed(nil, data))
			shards = append([]Shard{}, table.shards...)
		}
		for _, pack := range ListPacks(shards) {
			if path := pack.GetPath(); filepath.Clean(path) != path || strings.Count(path, "/") != 2 {
				t.Fatalf("accepted the pack path %q", path)
			}
		}
		if decoded, err := DecodeShards(EncodeShards(shards)); err != nil || !reflect.DeepEqual(decoded, shards) {
			t.Fatalf("shards changed in a round trip, with error %v", err)
		}
	})
}
