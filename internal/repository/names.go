package repository

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

const (
	// Latest stands for the id of the newest COMPLETE snapshot.
	Latest = "latest"
	// ShardTableName is the name of the shard table among the objects of a snapshot.
	ShardTableName = "shards"

	snapshotPrefix  = "snapshots/"
	manifestSuffix  = ".manifest"
	failureSuffix   = ".failed"
	deletionPrefix  = "deletions/"
	deletionSuffix  = ".deleted"
	dataPrefix      = "data/"
	encryptedPrefix = "policy/encrypted/"
	signedPrefix    = "policy/signed-"
)

// isObjectName reports whether name matches [0-9A-Za-z][0-9A-Za-z._-]{0,99}. A regular expression
// would dominate the time to decode a large shard table. Neither an object name nor an id can have a
// separator or a leading dot, so a stored name cannot leave its directory.
func isObjectName(name string) bool {
	for index, character := range []byte(name) {
		isAlphanumeric := character >= '0' && character <= '9' || character|0x20 >= 'a' && character|0x20 <= 'z'
		if !isAlphanumeric && (index == 0 || character != '.' && character != '_' && character != '-') {
			return false
		}
	}
	return len(name) >= 1 && len(name) <= 100
}

// FormatID returns the id of a snapshot attempt. clusterID has 1 to 64 digits and lowercase letters.
// A later attempt of the same cluster must have a higher attemptNumber.
func FormatID(clusterID string, attemptNumber uint64) string {
	return fmt.Sprintf("%s-%06d", clusterID, attemptNumber)
}

// ParseID is the inverse of FormatID.
func ParseID(id string) (clusterID string, attemptNumber uint64, err error) {
	clusterID, digits, _ := strings.Cut(id, "-")
	attemptNumber, err = strconv.ParseUint(digits, 10, 64)
	isCanonical := err == nil && (len(digits) == 6 || len(digits) > 6 && digits[0] != '0')
	isInvalid := func(character rune) bool {
		return (character < '0' || character > '9') && (character < 'a' || character > 'z')
	}
	if isCanonical && len(clusterID) >= 1 && len(clusterID) <= 64 && !strings.ContainsFunc(clusterID, isInvalid) {
		return clusterID, attemptNumber, nil
	}
	return "", 0, fmt.Errorf("snapshot id %.100q is not of the form CLUSTER-NUMBER, such as %s", id, FormatID("5f3a9c01", 42))
}

// formatDataName returns the full name of the pack or shard table name of a snapshot.
func formatDataName(snapshotID, name string) (string, error) {
	if _, _, err := ParseID(snapshotID); err != nil {
		return "", err
	}
	if !isObjectName(name) {
		return "", fmt.Errorf("object name %.100q is not 1 to 100 letters, digits and non-leading characters of ._-", name)
	}
	return dataPrefix + snapshotID + "/" + name, nil
}

// Hash is a SHA-256 hash. Its text form is hexadecimal.
type Hash [32]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != 2*len(h) {
		return fmt.Errorf("hash has %d characters, expected %d", len(text), 2*len(h))
	}
	_, err := hex.Decode(h[:], text)
	return err
}
