package witness

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
)

// RunRecordPrefix starts the name of a record that belongs to one process, and not to a node.
const RunRecordPrefix = "run-"

// Claim is a number and a random token. The repository accepts one token for each number.
type Claim struct {
	Number uint64 `json:"number"`
	Token  string `json:"token"`
}

// Accepts reports whether a witness whose newest claim is c accepts next.
func (c Claim) Accepts(next Claim) bool { return c.Number < next.Number || c == next }

// Record is what a node has told the repository about its last start.
type Record struct {
	// Start has no token if release 0.2.1 wrote the record.
	Start Claim `json:"start"`
	// Address is the advertised peer address.
	Address string `json:"address,omitempty"`
	// Sequence is a durable position of the node's log.
	Sequence uint64 `json:"sequence"`
	// IsStopped means that the log ends at Sequence until the next start.
	IsStopped bool `json:"is_stopped,omitempty"`
	// SeenSequences has the positions that the node has seen of its peers' logs.
	SeenSequences map[base.NodeID]uint64 `json:"seen_sequences,omitempty"`
}

func (r Record) encodeListedValue() Value {
	body, _ := json.Marshal(r.SeenSequences) // It holds only numbers.
	return Value{Version: fmt.Sprintf("%020d-%020d-%t", r.Start.Number, r.Sequence, r.IsStopped), Body: body}
}

func decodeListedRecord(value Value) (record Record, err error) {
	if value.Version != "" {
		_, err = fmt.Sscanf(value.Version, "%d-%d-%t", &record.Start.Number, &record.Sequence, &record.IsStopped)
		_ = json.Unmarshal(value.Body, &record.SeenSequences) // An empty or damaged body says nothing about the peers.
	}
	return record, err
}

func (s Store) getRecordName(nodeToken string) string {
	if s.scope.CopyTime.IsZero() {
		return "nodes/" + nodeToken
	}
	return fmt.Sprintf("nodes-%d/%s", s.scope.CopyTime.UnixNano(), nodeToken)
}

// selectRecord returns the contents of last, unless release 0.2.1 has recorded a later start.
func (s session) selectRecord(last entry[Record]) (Record, error) {
	if last.damage != nil || last.index > 0 && !s.writesListedValues {
		return last.contents, last.damage
	}
	value, readErr := s.readListedValue(last.register)
	listed, err := decodeListedRecord(value)
	if err := cmp.Or(readErr, err); err != nil || listed.Start.Number > last.contents.Start.Number {
		return listed, err
	}
	return last.contents, nil
}

// ReadRecord returns the record of the node whose topology.Node.Token is nodeToken, or the zero Record if it has none.
func (s Store) ReadRecord(ctx context.Context, nodeToken string) (record Record, err error) {
	err = s.runSession(ctx, func(s session) error {
		last, err := readLastEntry[Record](s, s.getRecordName(nodeToken))
		if err == nil {
			record, err = s.selectRecord(last)
		}
		return err
	})
	return record, err
}

// ClaimStart stores record if the node's last start accepts record.Start, and otherwise returns ErrSuperseded. It is
// atomic and idempotent.
func (s Store) ClaimStart(ctx context.Context, nodeToken string, record Record) error {
	return s.storeRecord(ctx, nodeToken, record, func(s session, last entry[Record]) error {
		stored, err := s.selectRecord(last)
		switch {
		case err != nil || stored.Start == record.Start:
			return err
		case !stored.Start.Accepts(record.Start):
			return newSupersededStartError(stored, record)
		}
		return last.appendNext(s, record)
	})
}

// WriteRecord stores the record of a process whose start a quorum has accepted, so it replaces another token of the
// same number, and a damaged record. It returns ErrSuperseded if the repository has a higher number.
func (s Store) WriteRecord(ctx context.Context, nodeToken string, record Record) error {
	return s.storeRecord(ctx, nodeToken, record, func(s session, last entry[Record]) error {
		switch {
		case last.contents.Start.Number > record.Start.Number:
			return newSupersededStartError(last.contents, record)
		case last.index > 0 && last.contents.Start == record.Start && s.countReplacement(last.register)%versionsPerEntry != 0:
			return last.replaceContents(s, record)
		}
		return last.appendNext(s, record)
	})
}

func newSupersededStartError(stored, refused Record) error {
	return fmt.Errorf("start %d: %w, start %d at the address %q", refused.Start.Number, ErrSuperseded, stored.Start.Number, stored.Address)
}

func (s Store) storeRecord(ctx context.Context, nodeToken string, record Record, update func(session, entry[Record]) error) error {
	return s.runSession(ctx, func(s session) error {
		name := s.getRecordName(nodeToken)
		if err := updateRegister(s, name, func(last entry[Record]) error { return update(s, last) }); err != nil {
			return err
		}
		return s.writeListedValue(name, record.encodeListedValue())
	})
}
