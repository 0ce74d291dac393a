package repository

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// Latest stands for the id of the newest COMPLETE snapshot.
	Latest = "latest"
	// SalvageSuffix ends the cluster id in the id of a salvage copy.
	SalvageSuffix = "salvage"
	// ShardTableName is the name of the shard table among the objects of a snapshot.
	ShardTableName = "shards"

	snapshotPrefix  = "snapshots/"
	manifestSuffix  = ".manifest"
	failureSuffix   = ".failed"
	deletionPrefix  = "deletions/"
	deletionSuffix  = ".deleted"
	failurePrefix   = "failures/"
	clusterPrefix   = "clusters/"
	sequencePrefix  = "sequence/"
	historyPrefix   = "history/"
	startPrefix     = "starts/"
	probePrefix     = "probes/"
	reservePrefix   = "reserve/"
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

// FormatID returns an id without a random part, for a writer that cannot be forked. clusterID has 1 to
// 64 digits and lowercase letters. A later cut of the same cluster must have a higher attemptNumber.
func FormatID(clusterID string, attemptNumber uint64) string {
	return fmt.Sprintf("%s-%06d", clusterID, attemptNumber)
}

// NewID returns the id of an attempt or an upload job. A copy of a cluster repeats its numbers, and
// random keeps their ids apart.
func NewID(clusterID string, attemptNumber uint64, random uint32) string {
	return fmt.Sprintf("%s-%08x", FormatID(clusterID, attemptNumber), random)
}

// NewForkID returns the id under which a cluster continues when it cannot extend its sequence.
func NewForkID(clusterID string, random uint32) string {
	return fmt.Sprintf("%s0%08x", clusterID, random)
}

// NewPackName returns a name that no other writer uses, not even a copy of node.
func NewPackName(node base.NodeID) string { return fmt.Sprintf("n%d-%08x", node, rand.Uint32()) }

// ParseID returns the cluster and the number of an id from FormatID or NewID.
func ParseID(id string) (clusterID string, attemptNumber uint64, err error) {
	clusterID, rest, _ := strings.Cut(id, "-")
	digits, random, hasRandom := strings.Cut(rest, "-")
	attemptNumber, err = strconv.ParseUint(digits, 10, 64)
	isCanonical := err == nil && (len(digits) == 6 || len(digits) > 6 && digits[0] != '0')
	if isCanonical && isClusterID(clusterID) && (!hasRandom || len(random) == 8 && isClusterID(random)) {
		return clusterID, attemptNumber, nil
	}
	return "", 0, fmt.Errorf("snapshot id %.100q is not of the form CLUSTER-NUMBER-RANDOM, such as %s", id, NewID("5f3a9c01", 42, 0x9d41c7e0))
}

func isClusterID(id string) bool {
	isInvalid := func(character rune) bool {
		return (character < '0' || character > '9') && (character < 'a' || character > 'z')
	}
	return len(id) >= 1 && len(id) <= 64 && !strings.ContainsFunc(id, isInvalid)
}

// getClusterID and getAttemptNumber return the parts of a valid id.
func getClusterID(id string) string {
	clusterID, _, _ := strings.Cut(id, "-")
	return clusterID
}

func getAttemptNumber(id string) uint64 {
	_, number, _ := ParseID(id)
	return number
}

// compareIDs orders the valid ids of one cluster by attempt number.
func compareIDs(first, second string) int {
	return cmp.Or(cmp.Compare(getAttemptNumber(first), getAttemptNumber(second)), cmp.Compare(first, second))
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
