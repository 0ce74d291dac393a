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

// The kinds of envelope.
const (
	manifestKind  = "manifest"
	deletionKind  = "deletion"
	failureKind   = "failure"
	statementKind = "statement"
	historyKind   = "history"
)

const (
	formatVersion    = 2
	maxEnvelopeBytes = 4 << 20
	// envelopeReadBytes is the size of the first read of an envelope. Almost every one fits.
	envelopeReadBytes = 16 << 10
	maxReasonBytes    = 1 << 10
)

// envelope is a signed JSON document. It is stored as four lines: the kind and version, the document,
// a signature of the first two lines, and a checksum of the first three.
type envelope struct {
	kind     string
	version  int
	document []byte
	// isSigned is set by decodeEnvelope.
	isSigned bool
}

// getSignedBytes returns the first two lines.
func (e envelope) getSignedBytes() []byte {
	return fmt.Appendf(nil, "stillpoint %s %d\n%s\n", e.kind, e.version, e.document)
}

// computeHash returns a hash that does not depend on the signer.
func (e envelope) computeHash() Hash { return sha256.Sum256(e.getSignedBytes()) }

// encode returns the stored form. The signature is empty if key is nil.
func (e envelope) encode(key ed25519.PrivateKey) []byte {
	data := e.getSignedBytes()
	var signature []byte
	if key != nil {
		signature = ed25519.Sign(key, data)
	}
	data = fmt.Appendf(data, "%x\n", signature)
	return fmt.Appendf(data, "%x\n", sha256.Sum256(data))
}

// decodeEnvelope checks data. It requires a signature by one of publicKeys, unless that is empty.
func decodeEnvelope(data []byte, kind string, publicKeys []ed25519.PublicKey) (envelope, error) {
	lines := strings.SplitN(string(data), "\n", 5)
	if len(lines) != 5 || lines[4] != "" || len(data) > maxEnvelopeBytes {
		return envelope{}, fmt.Errorf("%s is not four lines of at most %d bytes: %w", kind, maxEnvelopeBytes, base.ErrCorrupt)
	}
	if Hash(sha256.Sum256(data[:len(data)-len(lines[3])-1])).String() != lines[3] {
		return envelope{}, fmt.Errorf("checksum mismatch in the %s: %w", kind, base.ErrCorrupt)
	}
	version, isKind := strings.CutPrefix(lines[0], "stillpoint "+kind+" ")
	if !isKind {
		return envelope{}, fmt.Errorf("object is not a %s: %w", kind, base.ErrCorrupt)
	}
	if err := checkSignature(data[:len(lines[0])+len(lines[1])+2], lines[2], kind, publicKeys); err != nil {
		return envelope{}, err
	}
	if version != "1" && version != "2" {
		return envelope{}, fmt.Errorf("%s has version %.20q, but this release reads versions 1 and 2: %w", kind, version, base.ErrUnknownVersion)
	}
	return envelope{kind: kind, version: int(version[0] - '0'), document: []byte(lines[1]), isSigned: lines[2] != ""}, nil
}

func checkSignature(signed []byte, hexSignature, kind string, publicKeys []ed25519.PublicKey) error {
	if len(publicKeys) == 0 {
		return nil
	}
	if hexSignature == "" {
		return fmt.Errorf("%w: the %s is not signed", ErrBadSignature, kind)
	}
	signature, err := hex.DecodeString(hexSignature)
	if err != nil || !slices.ContainsFunc(publicKeys, func(key ed25519.PublicKey) bool { return ed25519.Verify(key, signed, signature) }) {
		return fmt.Errorf("%w: the %s is forged, or signed by a key that was not given", ErrBadSignature, kind)
	}
	return nil
}

// document is the JSON part of an envelope.
type document interface {
	// getObjectName returns the name under which the envelope must be stored.
	getObjectName() string
}

// readEnvelope fills body from the envelope name, which belongs to the cluster clusterID.
func (r *Repository) readEnvelope(ctx context.Context, kind, clusterID, name string, body document) (envelope, error) {
	var data []byte
	for size := envelopeReadBytes; len(data) == cap(data) && len(data) <= maxEnvelopeBytes; size *= 17 {
		data = make([]byte, size)
		length, err := r.readObject(ctx, name, data, 0)
		if err != nil {
			return envelope{}, err
		}
		data = data[:length]
	}
	decoded, err := decodeEnvelope(data, kind, r.options.getPublicKeys(clusterID))
	if err != nil {
		return envelope{}, fmt.Errorf("%s: %w", name, err)
	}
	if err := json.Unmarshal(decoded.document, body); err != nil {
		return envelope{}, fmt.Errorf("decode %s: %w: %w", name, err, base.ErrCorrupt)
	}
	if body.getObjectName() != name {
		return envelope{}, fmt.Errorf("%s is a copy of %.200q: %w", name, body.getObjectName(), base.ErrCorrupt)
	}
	return decoded, nil
}

// writeEnvelope signs and stores contents. It returns driver.ErrExists instead of overwriting.
func (r *Repository) writeEnvelope(ctx context.Context, clusterID, name string, contents envelope) error {
	data := contents.encode(r.options.SigningKey)
	for {
		err := driver.WriteObject(ctx, r.driver, name, data)
		if !base.IsDiskFull(err) || !r.releaseReserve(ctx, clusterID) {
			return err
		}
	}
}

// writeDocument stores body, unless its name is taken.
func (r *Repository) writeDocument(ctx context.Context, kind, clusterID string, body document) error {
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	return r.writeEnvelope(ctx, clusterID, body.getObjectName(), envelope{kind: kind, version: formatVersion, document: encoded})
}

// isUnverified reports whether err means that an object exists, but is not what its cluster wrote.
func isUnverified(err error) bool {
	return errors.Is(err, base.ErrCorrupt) || errors.Is(err, ErrBadSignature)
}

func truncateReason(reason string) string {
	return strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "")
}
