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
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/repository"
)

func TestScrubAcceptsOnlyLinkedManifestsWithoutATrustedSignature(t *testing.T) {
	const series, fixtureDirectory = "jrl3cisb2qun", "../../../test/formats/testdata/0.1.0/"
	for id, isLinked := range map[string]bool{series + "-000003": true, series + "-000004": false} {
		directory := t.TempDir()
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
		manifest, err := s.readManifest(t.Context(), repository.Link{ID: id})
		if isLinked && (err != nil || manifest.ID != id) || !isLinked && (!repository.IsDamage(err) || !strings.Contains(err.Error(), "--public-key")) {
			t.Errorf("manifest of %s = %q with error %v, expected it to be accepted: %t", id, manifest.ID, err, isLinked)
		}
	}
}
