package repository

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// maxSequenceNumber is the highest number that the name of a statement can express.
const maxSequenceNumber = 999_999_999_999

// Statement is one decision of a cluster, together with the state of its sequence afterwards. The
// newest statement, the head, is therefore all that a reader needs. The zero Statement precedes the first.
type Statement struct {
	ClusterID string `json:"cluster_id"`
	Number    uint64 `json:"number"`
	// PreviousHash is the hash of the statement with the previous number.
	PreviousHash Hash      `json:"previous_hash,omitzero"`
	Time         time.Time `json:"time"`
	// Nonce makes the statements of a cluster and of its copy differ.
	Nonce string `json:"nonce"`

	// IsRetired is true if an operator made the decision in place of a cluster that no longer exists.
	IsRetired bool    `json:"is_retired,omitempty"`
	Events    []Event `json:"events,omitempty"`
	// AbandonedUploads has ids whose objects no later statement adopts.
	AbandonedUploads []string `json:"abandoned_uploads,omitempty"`

	// Manifest is the newest cut, or nil. This statement decided it if it has the same SequenceNumber.
	Manifest *Manifest `json:"-"`
	// NewestSnapshot is the newest cut that was taken as a snapshot, even if it has been deleted.
	NewestSnapshot Link `json:"newest_snapshot,omitzero"`
	// FirstCutNumber is the statement that decided the first snapshot or recovery point of the series, or 0 before that. It is
	// nil once a release up to 0.3.0 has written a statement, because those ignore and drop it.
	FirstCutNumber *uint64 `json:"first_cut_number,omitempty"`
	// OldestNumber is the first statement that has not expired.
	OldestNumber uint64 `json:"oldest_number"`
	// Runs has the unexpired recovery points, oldest first.
	Runs []Run `json:"runs,omitempty"`
	// DamagedPoints has the periods of the last EventPointDamage that have not expired.
	DamagedPoints  []Gap          `json:"damaged_points,omitempty"`
	ReinstatedCuts ReinstatedCuts `json:"reinstated_cuts,omitempty"`
	// ChildCuts has the attempt numbers of the cuts that name a parent, with one range for each restore.
	ChildCuts []NumberRange `json:"child_cuts,omitempty"`
	// Verification needs base.FeatureCutTimes.
	Verification Verification `json:"verification,omitzero"`
	// History is the newest history record. If the statement has Events, that record holds them, and
	// PreviousHistoryHash is the hash of the record before it.
	History             HistoryLink `json:"history,omitzero"`
	PreviousHistoryHash Hash        `json:"previous_history_hash,omitzero"`

	// Encoded is the form in which the statement is stored and hashed.
	Encoded []byte `json:"-"`
}

// statementDocument keeps the exact bytes of the manifest, which its hash covers.
type statementDocument struct {
	Statement
	Manifest json.RawMessage `json:"manifest,omitempty"`
}

func (s Statement) getObjectName() string { return formatStatementName(s.ClusterID, s.Number) }

func (s Statement) getEnvelope() envelope {
	return envelope{kind: statementKind, version: formatVersion, document: s.Encoded}
}

// GetHash returns the hash of the statement, which is zero for the zero Statement.
func (s Statement) GetHash() Hash {
	if s.Number == 0 {
		return Hash{}
	}
	return s.getEnvelope().computeHash()
}

// formatStatementName returns a name that sorts before those of all lower numbers, because S3 lists
// only in ascending order. Directories of a thousand keep the search for the head cheap in a file system.
func formatStatementName(clusterID string, number uint64) string {
	complement := maxSequenceNumber - number
	return fmt.Sprintf("%s%s/%09d/%03d", sequencePrefix, clusterID, complement/1000, complement%1000)
}

// parseStatementName returns the number of a statement of the cluster, or 0 for any other name.
func parseStatementName(clusterID, name string) uint64 {
	digits := strings.Replace(strings.TrimPrefix(name, sequencePrefix+clusterID+"/"), "/", "", 1)
	complement, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || complement > maxSequenceNumber || formatStatementName(clusterID, maxSequenceNumber-complement) != name {
		return 0
	}
	return maxSequenceNumber - complement
}

// encode returns the statement as a reader would see it, with Encoded set.
func (s Statement) encode() (Statement, error) {
	stored := statementDocument{Statement: s}
	if s.Manifest != nil {
		stored.Manifest = s.Manifest.getEnvelope().document
		if stored.Manifest == nil {
			return Statement{}, fmt.Errorf("cut time %s cannot be encoded", s.Manifest.CutTime)
		}
	}
	encoded, err := json.Marshal(stored)
	if err != nil {
		return Statement{}, err
	}
	if limit := maxEnvelopeBytes - 1<<10; len(encoded) > limit {
		return Statement{}, fmt.Errorf("statement with %d events has %d bytes, the limit is %d", len(s.Events), len(encoded), limit)
	}
	return DecodeStatement(encoded)
}

// DecodeStatement is the inverse of Statement.Encoded. It returns the zero Statement for no bytes.
func DecodeStatement(encoded []byte) (Statement, error) {
	if len(encoded) == 0 {
		return Statement{}, nil
	}
	var stored statementDocument
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return Statement{}, fmt.Errorf("decode statement: %w: %w", err, base.ErrCorrupt)
	}
	return stored.getStatement(encoded)
}

func (d statementDocument) getStatement(encoded []byte) (Statement, error) {
	statement := d.Statement
	statement.Encoded = encoded
	if d.Manifest != nil {
		statement.Manifest = &Manifest{stored: envelope{kind: manifestKind, version: formatVersion, document: d.Manifest}}
		if err := json.Unmarshal(d.Manifest, statement.Manifest); err != nil {
			return Statement{}, fmt.Errorf("decode the manifest in statement %d: %w: %w", d.Number, err, base.ErrCorrupt)
		}
	}
	if err := statement.validate(); err != nil {
		return Statement{}, fmt.Errorf("statement %d: %w", d.Number, err)
	}
	return statement, nil
}

func (s Statement) validate() error {
	if !isClusterID(s.ClusterID) || s.OldestNumber < 1 || s.OldestNumber > s.Number || s.Number > maxSequenceNumber {
		return fmt.Errorf("cluster id %.100q or oldest number %d is invalid: %w", s.ClusterID, s.OldestNumber, base.ErrCorrupt)
	}
	minNumber := s.OldestNumber
	for _, run := range s.Runs {
		if s.Manifest == nil || run.First.Number < minNumber || run.Last.Number < run.First.Number || run.Last.Number > s.Number {
			return fmt.Errorf("the run of statements %d to %d is out of order: %w", run.First.Number, run.Last.Number, base.ErrCorrupt)
		}
		minNumber = run.Last.Number + 1
	}
	ids := s.AbandonedUploads
	if s.Manifest != nil {
		if err := s.Manifest.validate(); err != nil {
			return err
		}
		ids = append([]string{s.Manifest.ID}, ids...)
	}
	for _, id := range ids {
		if err := checkOwnID(s.ClusterID, id); err != nil {
			return err
		}
	}
	return validateEvents(s.ClusterID, s.Events)
}

func checkOwnID(clusterID, id string) error {
	if owner, _, err := ParseID(id); err != nil || owner != clusterID {
		return fmt.Errorf("%.100q is not an id of cluster %s: %w", id, clusterID, base.ErrCorrupt)
	}
	return nil
}
