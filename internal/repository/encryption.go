package repository

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"filippo.io/age"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	maxRecipientCount = 32
	// ageChunkBytes is the stored size of one chunk of an age payload: 64 KiB and a 16-byte tag.
	ageChunkBytes     = agePlaintextBytes + 16
	agePlaintextBytes = 64 << 10
	// maxAgeOpenBytes bounds what age may read to open a pack: the header and the last chunk.
	maxAgeOpenBytes = 4 * ageChunkBytes
)

var errPlaintextRefused = errors.New("repository is encrypted and the cluster has no recipient; set one with `stillpoint snapshot settings --recipient`")

// ValidateRecipients returns an error unless each of recipients is an age X25519 public key.
func ValidateRecipients(recipients []string) error {
	_, err := parseRecipients(recipients)
	return err
}

func parseRecipients(recipients []string) ([]age.Recipient, error) {
	if len(recipients) > maxRecipientCount {
		return nil, fmt.Errorf("%d recipients were given, the limit is %d", len(recipients), maxRecipientCount)
	}
	parsed := make([]age.Recipient, len(recipients))
	for index, text := range recipients {
		recipient, err := age.ParseX25519Recipient(text)
		if err != nil {
			// The error omits text, which could be a secret key given by mistake.
			return nil, fmt.Errorf("recipient %d is not an age public key of the form age1...; `stillpoint key generate` creates one", index+1)
		}
		parsed[index] = recipient
	}
	return parsed, nil
}

// ComputeKeyID returns the Pack.KeyID of packs that are written for recipients.
func ComputeKeyID(recipients []string) string {
	if len(recipients) == 0 {
		return ""
	}
	hash := sha256.Sum256([]byte(strings.Join(slices.Compact(slices.Sorted(slices.Values(recipients))), "\n")))
	return hex.EncodeToString(hash[:8])
}

// CanExtend reports whether a snapshot that is written for recipients may reuse pieces. After a key
// rotation it may not, so that the new snapshot is readable with the new keys only.
func CanExtend(pieces []Piece, recipients []string) bool {
	keyID := ComputeKeyID(recipients)
	return !slices.ContainsFunc(pieces, func(piece Piece) bool { return piece.Pack.KeyID != keyID })
}

// packReader reads the plaintext of a pack. It is not safe for concurrent use.
type packReader struct {
	ctx        context.Context
	repository *Repository
	pack       Pack

	// The remaining fields are used only if the pack is encrypted.
	decrypter io.ReaderAt
	// window caches the ciphertext at windowOffset, because age reads one chunk at a time.
	window       []byte
	windowOffset int64
	readahead    int64
	// allowance is the number of ciphertext bytes that age may still read in the current call.
	allowance int64
	// readErr is the last driver error. It distinguishes an I/O failure from a decryption failure.
	readErr error
}

func (p *packReader) readPlaintext(buffer []byte, offset int64) error {
	if p.pack.KeyID == "" {
		return p.repository.readExactly(p.ctx, p.pack.GetPath(), buffer, offset)
	}
	if p.decrypter == nil {
		if err := p.openDecrypter(); err != nil {
			return err
		}
	}
	p.readahead = int64(len(buffer)) + int64(len(buffer))/4096 + 2*ageChunkBytes
	p.allowance = p.readahead
	if count, err := p.decrypter.ReadAt(buffer, offset); count < len(buffer) {
		return p.classifyError(err)
	}
	return nil
}

func (p *packReader) openDecrypter() (err error) {
	identities := p.repository.options.Identities
	if len(identities) == 0 {
		return fmt.Errorf("%w: the pack is encrypted for key id %s; pass --identity-file", ErrWrongKey, p.pack.KeyID)
	}
	p.readahead, p.allowance = 0, maxAgeOpenBytes
	p.decrypter, _, err = age.DecryptReaderAt(p, p.pack.Size, identities...)
	if _, isMismatch := errors.AsType[*age.NoIdentityMatchError](err); isMismatch {
		return fmt.Errorf("%w: the pack is encrypted for key id %s, and none of the %d keys from --identity-file matches", ErrWrongKey, p.pack.KeyID, len(identities))
	}
	if err != nil {
		return p.classifyError(err)
	}
	return nil
}

func (p *packReader) classifyError(ageErr error) error {
	if p.readErr != nil {
		return p.readErr
	}
	return fmt.Errorf("decrypt: %w: %w", ageErr, base.ErrCorrupt)
}

// ReadAt gives age the ciphertext. age reads only below the size of the pack.
func (p *packReader) ReadAt(buffer []byte, offset int64) (int, error) {
	length := int64(len(buffer))
	if p.allowance -= length; p.allowance < 0 {
		return 0, fmt.Errorf("age header exceeds %d bytes", maxAgeOpenBytes)
	}
	if offset < p.windowOffset || offset+length > p.windowOffset+int64(len(p.window)) {
		windowLength := int(max(length, min(p.readahead, p.pack.Size-offset)))
		p.window, p.windowOffset = slices.Grow(p.window[:0], windowLength)[:windowLength], offset
		if p.readErr = p.repository.readExactly(p.ctx, p.pack.GetPath(), p.window, offset); p.readErr != nil {
			p.window = nil
			return 0, p.readErr
		}
	}
	return copy(buffer, p.window[offset-p.windowOffset:]), nil
}
