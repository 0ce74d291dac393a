package repository

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"filippo.io/age"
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
