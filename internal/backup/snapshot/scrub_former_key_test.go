package snapshot

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/repository"
)

// readUnsignedManifest removes the signature of one manifest of the fixture of release 0.1, and reads it as the scrub does.
// The newest manifest has the number 4, and links to 3.
func readUnsignedManifest(t *testing.T, number uint64) (_ repository.Manifest, isUntrusted bool, _ error) {
	const series, fixtureDirectory = "jrl3cisb2qun", "../../../test/formats/testdata/0.1.0/"
	directory, id := t.TempDir(), repository.FormatID(series, number)
	copyErr := os.CopyFS(directory, os.DirFS(fixtureDirectory+"repository"))
	path := filepath.Join(directory, "snapshots", id+".manifest")
	envelope, readErr := os.ReadFile(path)
	key, keyErr := os.ReadFile(fixtureDirectory + "signing.pub")
	if err := errors.Join(copyErr, readErr, keyErr); err != nil {
		t.Fatal(err)
	}
	lines := bytes.Split(envelope, []byte("\n"))
	unsigned := fmt.Appendf(nil, "%s\n%s\n\n", lines[0], lines[1])
	if err := os.WriteFile(path, fmt.Appendf(unsigned, "%x\n", sha256.Sum256(unsigned)), 0o600); err != nil {
		t.Fatal(err)
	}
	c := &coordinator{Service: &Service{}, manager: catalog.NewManager(catalog.Config{}, catalog.Catalog{}, catalog.Clock{})}
	block, _ := pem.Decode(key)
	c.config.Keys.PublicKeys = []ed25519.PublicKey{block.Bytes[len(block.Bytes)-ed25519.PublicKeySize:]}
	s := &scrubber{coordinator: c, target: catalog.Target{Repository: directory, Series: series}}
	var err error
	s.store, err = repository.Open(t.Context(), directory, repository.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return s.readManifest(t.Context(), repository.Link{ID: id})
}

// The hash in a signed successor gives no trust either, because a deletion record repeats hashes that nothing has checked.
func TestUnsignedManifestOfRelease01IsUntrustedAndNotDamaged(t *testing.T) {
	for _, number := range []uint64{3, 4} {
		if manifest, isUntrusted, err := readUnsignedManifest(t, number); err != nil || !isUntrusted || manifest.ID == "" {
			t.Errorf("manifest %d has id %q, isUntrusted %t and error %v, expected a readable, untrusted one", number, manifest.ID, isUntrusted, err)
		}
	}
}
