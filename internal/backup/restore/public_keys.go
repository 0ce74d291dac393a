package restore

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"strings"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/repository"
)

// FormatPublicKeys returns the value of Request.PublicKeys: keys in Base64, separated by spaces.
func FormatPublicKeys(keys []ed25519.PublicKey) string {
	var texts []string
	for _, key := range keys {
		texts = append(texts, snapshot.FormatSigningKey(key))
	}
	return strings.Join(texts, " ")
}

func (r Request) parsePublicKeys() (keys []ed25519.PublicKey, err error) {
	for text := range strings.FieldsSeq(r.PublicKeys) {
		key, err := base64.StdEncoding.DecodeString(text)
		if err != nil || len(key) != ed25519.PublicKeySize {
			return nil, fmt.Errorf("public_keys has %.100q, expected an Ed25519 public key in Base64", text)
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// describeRecord returns the argument of Snapshots.RecordRestore.
func (o Operation) describeRecord() snapshot.RestoreRecord {
	keys, _ := o.Request.parsePublicKeys() // Request.normalize has checked them.
	// Without base.FeatureRestoreChecks, a client that has checked the signature sends only the hash.
	isCheckedByClient := len(keys) > 0 || o.Request.SkipsSignatureCheck && o.Request.ManifestHash != repository.Hash{}
	return snapshot.RestoreRecord{
		Source: repository.Link{ID: o.SnapshotID, Hash: o.ManifestHash}, CutTime: o.CutTime,
		Repository: o.Repository, Generation: o.Generation, User: o.User, SwitchTime: o.SwitchTime, HasReplacedKeys: o.HasKeys,
		PublicKeys: keys, RequiresSignature: isCheckedByClient, AllowsUnsigned: o.Request.SkipsSignatureCheck && !isCheckedByClient,
	}
}
