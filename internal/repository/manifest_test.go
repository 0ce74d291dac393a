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
	var predecessor Link
	for index, hours := range cutHours {
		id := FormatID(clusterID, uint64(index+1))
		shards := []Shard{{ID: 1, AppliedIndex: 1, Pieces: writePack(t, target, id, nil, recordSet{"key": []byte(id)})}}
		cutTime := firstCutTime.Add(time.Duration(hours) * time.Hour)
		manifest, err := target.StageManifest(t.Context(), Manifest{ID: id, ShardCount: 1, CutTime: cutTime, Predecessor: predecessor}, shards)
		mustSucceed(t, err)
		mustSucceed(t, target.Publish(t.Context(), manifest))
		manifests, predecessor = append(manifests, manifest), manifest.GetLink()
	}
	return manifests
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
	if latest, err := source.ReadManifest(t.Context(), Latest); len(ids) > 0 && latest.ID != ids[len(ids)-1] {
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

func TestSnapshotExistsOnlyAfterPublishWhichIsIdempotent(t *testing.T) {
	source := mustOpen(t, t.TempDir(), Options{})
	pieces := writePack(t, source, "c-000001", nil, recordSet{"a": {1}}, recordSet{"b": nil})
	shards := []Shard{{ID: 2, AppliedIndex: 9, Term: 3, Node: 4, Pieces: pieces}, {ID: 1}}
	staged, err := source.StageManifest(t.Context(), Manifest{ID: "c-000001", ShardCount: 2, CutTime: time.Now()}, shards)
	mustSucceed(t, err)
	expectListed(t, source)

	// A successor of the coordinator has only the JSON form of the decision.
	decision, err := json.Marshal(staged)
	mustSucceed(t, err)
	var recovered Manifest
	mustSucceed(t, json.Unmarshal(decision, &recovered))
	mustSucceed(t, source.Publish(t.Context(), staged))
	mustSucceed(t, source.Publish(t.Context(), recovered))
	stored := expectListed(t, source, "c-000001").Manifests[0]
	if stored.GetLink() != recovered.GetLink() {
		t.Errorf("stored link = %v, expected %v", stored.GetLink(), recovered.GetLink())
	}
	if read, err := source.ReadShards(t.Context(), stored); err != nil || !reflect.DeepEqual(read, []Shard{shards[1], shards[0]}) {
		t.Errorf("shards = %+v with error %v, expected %+v in order", read, err, shards)
	}
	recovered.Generation++
	if source.Publish(t.Context(), recovered) == nil {
		t.Error("a different manifest with the same id was reported as published")
	}
	if mustOpen(t, t.TempDir(), Options{}).Publish(t.Context(), staged) == nil {
		t.Error("a manifest was published in a repository without its shard table")
	}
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
		if _, err := source.StageManifest(t.Context(), Manifest{ID: "c-000003", ShardCount: 2}, shards); err == nil {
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
	path := filepath.Join(directory, formatEnvelopeName(manifestKind, "c-000002"))
	original, err := os.ReadFile(path)
	mustSucceed(t, err)
	for offset := range original {
		damaged := bytes.Clone(original)
		damaged[offset] ^= 1
		mustSucceed(t, os.WriteFile(path, damaged, 0o600))
		if _, err := reader.ReadManifest(t.Context(), "c-000002"); !IsDamage(err) {
			t.Fatalf("bit flip at offset %d: error = %v, expected damage", offset, err)
		}
	}
	if unreadable := expectListed(t, reader, "c-000001", "c-000003").Unreadable; len(unreadable) != 1 || unreadable[0].ID != "c-000002" {
		t.Errorf("unreadable manifests = %v, expected c-000002", unreadable)
	}
	mustSucceed(t, source.DeleteSnapshot(t.Context(), Deletion{ID: "c-000002"}))
	if report, err := source.VerifySeries(t.Context(), "c-000003"); err != nil || !slices.Equal(report.UnlinkedIDs, []string{"c-000002"}) {
		t.Errorf("series report = %+v with error %v, expected c-000002 to be unlinked", report, err)
	}
	mustSucceed(t, os.Truncate(filepath.Join(directory, formatEnvelopeName(manifestKind, "c-000003")), 0))
	if latest, err := reader.ReadManifest(t.Context(), Latest); err == nil {
		t.Errorf("latest = %s, expected an error instead of an older snapshot", latest.ID)
	}
}

func TestFailedAndDeletedSnapshotsLeaveTheList(t *testing.T) {
	source := mustOpen(t, t.TempDir(), Options{})
	manifests := publishSeries(t, source, "c", 1, 2, 3)
	for range 2 {
		mustSucceed(t, source.MarkFailed(t.Context(), "c-000002", strings.Repeat("\x00", 1<<20)))
		mustSucceed(t, source.DeleteSnapshot(t.Context(), Deletion{ID: "c-000003"}))
	}
	if source.Publish(t.Context(), manifests[2]) == nil {
		t.Error("a deleted snapshot was published again")
	}
	// A deposed coordinator that passed the checks of Publish before the deletion writes this.
	mustSucceed(t, source.writeEnvelope(t.Context(), manifestKind, manifests[2]))
	if failedIDs := expectListed(t, source, "c-000001").FailedIDs; !slices.Equal(failedIDs, []string{"c-000002"}) {
		t.Errorf("failed ids = %v, expected c-000002", failedIDs)
	}
	for id, expected := range map[string]error{"c-000002": ErrFailed, "c-000003": ErrNotFound, "c-000004": ErrNotFound} {
		if _, err := source.ReadManifest(t.Context(), id); !errors.Is(err, expected) {
			t.Errorf("%s: error = %v, expected %v", id, err, expected)
		}
	}
}

func TestUnmountedDirectoryIsNotDamage(t *testing.T) {
	source := mustOpen(t, t.TempDir(), Options{})
	manifest := publishSeries(t, source, "c", 1)[0]
	shards, err := source.ReadShards(t.Context(), manifest)
	mustSucceed(t, err)
	for _, directory := range []string{t.TempDir(), filepath.Join(t.TempDir(), "absent")} {
		unmounted := mustOpen(t, directory, Options{})
		_, manifestErr := unmounted.ReadManifest(t.Context(), manifest.ID)
		_, shardsErr := unmounted.ReadShards(t.Context(), manifest)
		_, chainErr := readChain(t.Context(), unmounted, shards[0].Pieces)
		packErr := unmounted.CheckPack(t.Context(), shards[0].Pieces[0].Pack, nil)
		for index, err := range []error{manifestErr, shardsErr, chainErr, packErr, unmounted.DeleteSnapshot(t.Context(), Deletion{ID: manifest.ID})} {
			if err == nil || IsDamage(err) {
				t.Errorf("error %d = %v, expected one that is not damage", index, err)
			}
		}
	}
}

func TestSeriesDetectsTampering(t *testing.T) {
	options := generateSigningOptions(t)
	manifestName := formatEnvelopeName(manifestKind, "c-000003")
	replaceEnvelope := func(t *testing.T, store driver.Driver, kind string, body document, key ed25519.PrivateKey) {
		statement, err := encodeStatement(kind, body)
		mustSucceed(t, err)
		name := formatEnvelopeName(kind, "c-000003")
		mustSucceed(t, store.Delete(t.Context(), manifestName))
		mustSucceed(t, driver.WriteObject(t.Context(), store, name, sealStatement(statement, key)))
	}
	for name, test := range map[string]struct {
		tamper   func(t *testing.T, store driver.Driver, manifests []Manifest)
		expected error
	}{
		"nothing": {func(*testing.T, driver.Driver, []Manifest) {}, nil},
		"removed manifest": {func(t *testing.T, store driver.Driver, _ []Manifest) {
			mustSucceed(t, store.Delete(t.Context(), manifestName))
		}, ErrNotFound},
		"removed first manifest": {func(t *testing.T, store driver.Driver, _ []Manifest) {
			mustSucceed(t, store.Delete(t.Context(), formatEnvelopeName(manifestKind, "c-000001")))
		}, ErrNotFound},
		"removed deletion record": {func(t *testing.T, store driver.Driver, _ []Manifest) {
			mustSucceed(t, store.Delete(t.Context(), formatEnvelopeName(deletionKind, "c-000002")))
		}, ErrNotFound},
		"stripped signature": {func(t *testing.T, store driver.Driver, manifests []Manifest) {
			replaceEnvelope(t, store, manifestKind, manifests[2], nil)
		}, ErrBadSignature},
		"other signer": {func(t *testing.T, store driver.Driver, manifests []Manifest) {
			replaceEnvelope(t, store, manifestKind, manifests[2], generateSigningOptions(t).SigningKey)
		}, ErrBadSignature},
		"copy of another manifest": {func(t *testing.T, store driver.Driver, manifests []Manifest) {
			replaceEnvelope(t, store, manifestKind, manifests[3], options.SigningKey)
		}, base.ErrCorrupt},
		"rewritten with the right key": {func(t *testing.T, store driver.Driver, manifests []Manifest) {
			manifests[2].Generation++
			replaceEnvelope(t, store, manifestKind, manifests[2], options.SigningKey)
		}, base.ErrCorrupt},
		"unsigned deletion record": {func(t *testing.T, store driver.Driver, manifests []Manifest) {
			replaceEnvelope(t, store, deletionKind, Deletion{ID: "c-000003", ManifestHash: manifests[2].GetLink().Hash}, nil)
		}, ErrBadSignature},
		"unsigned failure record": {func(t *testing.T, store driver.Driver, _ []Manifest) {
			statement, _ := encodeStatement(failureKind, failureRecord{ID: "c-000003"})
			mustSucceed(t, driver.WriteObject(t.Context(), store, formatEnvelopeName(failureKind, "c-000003"), sealStatement(statement, nil)))
		}, ErrBadSignature},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			source := mustOpen(t, directory, options)
			manifests := publishSeries(t, source, "c", 1, 2, 3, 4)
			publishSeries(t, mustOpen(t, directory, Options{}), "unsigned", 1)
			mustSucceed(t, source.DeleteSnapshot(t.Context(), Deletion{ID: "c-000002", Reason: "retention"}))
			test.tamper(t, source.driver, manifests)
			report, err := source.VerifySeries(t.Context(), "c-000004")
			if !errors.Is(err, test.expected) {
				t.Fatalf("error = %v, expected %v", err, test.expected)
			}
			if expected := (SeriesReport{ManifestCount: 3, DeletedCount: 1, Newest: manifests[3].GetLink()}); err == nil && !reflect.DeepEqual(report, expected) {
				t.Fatalf("report = %+v, expected %+v", report, expected)
			}
		})
	}
}

func TestSigningCannotBeDropped(t *testing.T) {
	directory := t.TempDir()
	publishSeries(t, mustOpen(t, directory, generateSigningOptions(t)), "c", 1)
	keyless := mustOpen(t, directory, Options{})
	_, stageErr := keyless.StageManifest(t.Context(), Manifest{ID: "c-000002", ShardCount: 1}, []Shard{{ID: 1}})
	for _, err := range []error{stageErr, keyless.DeleteSnapshot(t.Context(), Deletion{ID: "c-000001"}), keyless.MarkFailed(t.Context(), "c-000001", "")} {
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
		return EncodeShards([]Shard{{ID: 1, Pieces: slices.Repeat([]Piece{piece}, pieceCount)}})
	}
	_, err := DecodeShards(encode(func(*Piece) {}, MaxChainLength))
	mustSucceed(t, err)
	for name, table := range map[string][]byte{
		"parent directory in the name": encode(func(piece *Piece) { piece.Pack.Name = "../../x" }, 1),
		"dot dot as the name":          encode(func(piece *Piece) { piece.Pack.Name = ".." }, 1),
		"absolute snapshot id":         encode(func(piece *Piece) { piece.Pack.SnapshotID = "/c-000001" }, 1),
		"piece beyond the pack":        encode(func(piece *Piece) { piece.Offset = 1 }, 1),
		"negative length":              encode(func(piece *Piece) { piece.Length = -1 }, 1),
		"chain too long":               encode(func(*Piece) {}, MaxChainLength+1),
		"piece needs too much memory":  encode(func(piece *Piece) { piece.MemoryBytes = 1 << 40 }, 1),
		"base table outside":           encodeTable(shardTable{bases: []tableReference{{snapshotID: "../c-000001"}}}),
		"inherited without a base":     encodeTable(shardTable{shards: []Shard{{ID: 1}}, inheritedCounts: []int{1}}),
		"huge pack count":              appendCompressed(nil, base.AppendUvarints(nil, shardTableVersion, 0, 1<<40)),
		"huge shard count":             appendCompressed(nil, base.AppendUvarints(nil, shardTableVersion, 0, 0, 1<<40)),
		"frame that states 1 TiB":      []byte("\x28\xb5\x2f\xfd\xe0\x00\x00\x00\x00\x00\x01\x00\x00\x01\x00\x00"),
		"bomb after a small frame":     appendCompressed(EncodeShards(nil), make([]byte, 64<<20)),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := DecodeShards(table)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, base.ErrCorrupt) || allocated > 8<<20 {
			t.Errorf("%s: error = %v after allocating %d bytes, expected ErrCorrupt and under 8 MiB", name, err, allocated)
		}
	}
	if _, err := mustOpen(t, t.TempDir(), Options{}).ReadManifest(t.Context(), "../c-000001"); err == nil || IsDamage(err) {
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
	statement, _ := encodeStatement(manifestKind, Manifest{ID: "c-000002", ShardCount: 1, ShardTableSize: 1, Predecessor: Link{ID: "c-000001"}})
	f.Add(statement)
	f.Add(sealStatement(statement, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		// Sealing lets the input pass the checksum and reach the JSON decoder.
		for _, stored := range [][]byte{data, sealStatement(data, nil)} {
			manifest, err := New(memoryStore{data: stored}, Options{}).loadManifest(t.Context(), "c-000002")
			if err == nil && (manifest.ID != "c-000002" || manifest.ShardCount < 1 || manifest.ShardTableSize < 1) {
				t.Fatalf("accepted the invalid manifest %+v", manifest)
			}
		}
	})
}

func FuzzShardTable(f *testing.F) {
	piece := Piece{Pack: Pack{SnapshotID: "c-000001", Name: "pack", Size: 100}, Length: 100, RootLength: 10}
	seed, err := decompress(nil, EncodeShards([]Shard{{ID: 1, Pieces: []Piece{piece}}, {ID: 2}}), maxShardTableBytes)
	mustSucceed(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		shards, err := DecodeShards(appendCompressed(nil, data))
		if err != nil {
			return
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
