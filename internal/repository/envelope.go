package repository

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// An envelope is the stored form of a manifest, a deletion record or a failure record. It has four
// lines: the kind and version, a JSON document, a signature of the first two lines, and a checksum
// of the first three.
const (
	manifestKind = "manifest"
	deletionKind = "deletion"
	failureKind  = "failure"

	envelopeVersion  = "1"
	maxEnvelopeBytes = 16 << 10
	maxReasonBytes   = 1 << 10
)

// document is the JSON part of an envelope.
type document interface {
	// getSnapshotID returns the id under which the envelope must be stored.
	getSnapshotID() string
}

// encodeStatement returns the first two lines of an envelope.
func encodeStatement(kind string, body document) ([]byte, error) {
	encoded, err := json.Marshal(body)
	return fmt.Appendf(nil, "stillpoint %s %s\n%s\n", kind, envelopeVersion, encoded), err
}

// sealStatement appends the signature, which is empty if key is nil, and the checksum.
func sealStatement(statement []byte, key ed25519.PrivateKey) []byte {
	var signature []byte
	if key != nil {
		signature = ed25519.Sign(key, statement)
	}
	signed := fmt.Appendf(slices.Clip(statement), "%x\n", signature)
	return fmt.Appendf(signed, "%x\n", sha256.Sum256(signed))
}

// decodeEnvelope checks data, fills body and returns the hash of the first two lines. It requires a
// signature by one of publicKeys, unless publicKeys is empty.
func decodeEnvelope(data []byte, kind string, publicKeys []ed25519.PublicKey, body document) (Hash, error) {
	lines := strings.SplitN(string(data), "\n", 5)
	if len(lines) != 5 || lines[4] != "" || len(data) > maxEnvelopeBytes {
		return Hash{}, fmt.Errorf("%s is not four lines of at most %d bytes: %w", kind, maxEnvelopeBytes, base.ErrCorrupt)
	}
	if Hash(sha256.Sum256(data[:len(data)-len(lines[3])-1])).String() != lines[3] {
		return Hash{}, fmt.Errorf("checksum mismatch in the %s: %w", kind, base.ErrCorrupt)
	}
	version, isKind := strings.CutPrefix(lines[0], "stillpoint "+kind+" ")
	if !isKind {
		return Hash{}, fmt.Errorf("object is not a %s: %w", kind, base.ErrCorrupt)
	}
	if version != envelopeVersion {
		return Hash{}, fmt.Errorf("%s has version %.20q, this program reads version %s", kind, version, envelopeVersion)
	}
	statement := data[:len(lines[0])+len(lines[1])+2]
	if len(publicKeys) > 0 {
		signature, err := hex.DecodeString(lines[2])
		if len(signature) == 0 {
			return Hash{}, fmt.Errorf("%w: the %s is not signed", ErrBadSignature, kind)
		}
		if err != nil || !slices.ContainsFunc(publicKeys, func(key ed25519.PublicKey) bool { return ed25519.Verify(key, statement, signature) }) {
			return Hash{}, fmt.Errorf("%w: the %s is forged, or signed by a key that was not given", ErrBadSignature, kind)
		}
	}
	if err := json.Unmarshal([]byte(lines[1]), body); err != nil {
		return Hash{}, fmt.Errorf("decode %s: %w: %w", kind, err, base.ErrCorrupt)
	}
	return sha256.Sum256(statement), nil
}

// formatEnvelopeName returns the object name of an envelope. id must be valid.
func formatEnvelopeName(kind, id string) string {
	switch kind {
	case deletionKind:
		return deletionPrefix + id + deletionSuffix
	case failureKind:
		return snapshotPrefix + id + failureSuffix
	}
	return snapshotPrefix + id + manifestSuffix
}

// readEnvelope fills body from the envelope of the given kind for the snapshot id.
func (r *Repository) readEnvelope(ctx context.Context, kind, id string, body document) (Hash, error) {
	if _, _, err := ParseID(id); err != nil {
		return Hash{}, err
	}
	name := formatEnvelopeName(kind, id)
	// Almost every envelope fits the first buffer.
	data := make([]byte, 2<<10)
	length, err := r.driver.ReadAt(ctx, name, data, 0)
	if err == nil && length == len(data) {
		data = make([]byte, maxEnvelopeBytes+1)
		length, err = r.driver.ReadAt(ctx, name, data, 0)
	}
	if err != nil {
		return Hash{}, err
	}
	hash, err := decodeEnvelope(data[:length], kind, r.options.PublicKeys, body)
	if err == nil && body.getSnapshotID() != id {
		err = fmt.Errorf("%s is for snapshot %.100q: %w", kind, body.getSnapshotID(), base.ErrCorrupt)
	}
	if err != nil {
		return Hash{}, fmt.Errorf("%s: %w", name, err)
	}
	return hash, nil
}

// enforceSigning fails if the cluster of the snapshot id has signed before and r has no signing key.
func (r *Repository) enforceSigning(ctx context.Context, id string) error {
	clusterID, _, err := ParseID(id)
	if err != nil {
		return err
	}
	return r.enforcePolicy(ctx, signedPrefix+clusterID+"/", r.options.SigningKey != nil,
		errors.New("the cluster signs its snapshots and this node has no signing key; start it with --signing-key-file"))
}

// writeEnvelope signs and stores body. It returns driver.ErrExists instead of overwriting.
func (r *Repository) writeEnvelope(ctx context.Context, kind string, body document) error {
	if err := r.enforceSigning(ctx, body.getSnapshotID()); err != nil {
		return err
	}
	statement, err := encodeStatement(kind, body)
	if err != nil {
		return err
	}
	return driver.WriteObject(ctx, r.driver, formatEnvelopeName(kind, body.getSnapshotID()), sealStatement(statement, r.options.SigningKey))
}

// truncateReason keeps an envelope within maxEnvelopeBytes, even if JSON escapes every byte.
func truncateReason(reason string) string {
	return strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "")
}
