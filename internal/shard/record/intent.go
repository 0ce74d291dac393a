package record

import (
	"encoding/binary"
	"fmt"
	"strconv"

	"github.com/lirawell/stillpoint/internal/base"
)

// EffectKind says what an intent does to a key, and so which other intents may share the key.
type EffectKind uint8

// The kinds of effects. The numbers are a stored format.
const (
	// EffectRead changes nothing. It shares the key with other reads only.
	EffectRead EffectKind = 1
	// EffectSet replaces the value. It is exclusive.
	EffectSet EffectKind = 2
	// EffectDelete deletes the key. It is exclusive.
	EffectDelete EffectKind = 3
	// EffectIncrement adds Credit+Debit to the value. It shares the key with increments and bounds.
	EffectIncrement EffectKind = 4
	// EffectBound changes nothing. It shares the key with increments and bounds.
	EffectBound EffectKind = 5
)

// Effect is what a prepared transaction does to one key if it commits.
type Effect struct {
	Kind EffectKind
	Key  []byte
	// Value is the new value of EffectSet.
	Value Value
	// Credit (at least 0) and Debit (at most 0) are the sums of the positive and of the negative
	// deltas of EffectIncrement.
	Credit, Debit int64
	// Minimum is the granted IFGE bound of EffectIncrement or EffectBound, or math.MinInt64.
	Minimum int64
}

// IsWrite reports whether the effect changes its key.
func (e *Effect) IsWrite() bool { return e.Kind != EffectRead && e.Kind != EffectBound }

// Apply returns the state of the key after the effect. stored is the key's record if found is
// true, even if it has expired: an increment is ordered before an expiry that passed while it was
// pending. The caller applies expiry to the result.
func (e *Effect) Apply(stored Value, found bool) (result Value, exists bool, err error) {
	switch e.Kind {
	case EffectSet:
		return e.Value, true, nil
	case EffectDelete:
		return Value{}, false, nil
	case EffectIncrement:
		current, isInteger := int64(0), true
		if found {
			current, isInteger = base.ParseInteger(stored.Data)
			result.ExpiresAtMillis = stored.ExpiresAtMillis
		}
		sum, isInRange := base.AddIntegers(current, e.Credit+e.Debit)
		if !isInteger || !isInRange {
			return Value{}, false, fmt.Errorf("increment by %d does not apply to the stored value: %w", e.Credit+e.Debit, base.ErrCorrupt)
		}
		result.Data = strconv.AppendInt(make([]byte, 0, 20), sum, 10)
		return result, true, nil
	default:
		return stored, found, nil
	}
}

// Intent is the prepared part of one transaction attempt on one shard.
type Intent struct {
	ID      []byte
	Attempt Attempt
	// Participant identifies this intent in the transaction record.
	Participant Participant
	// Effects has one element for each distinct key.
	Effects []Effect
}

// AppendIntent appends the encoding of intent to buffer.
func AppendIntent(buffer []byte, intent *Intent) []byte {
	buffer = AppendAttempt(base.AppendBytes(append(buffer, formatVersion), intent.ID), intent.Attempt)
	buffer = binary.AppendUvarint(appendParticipant(buffer, intent.Participant), uint64(len(intent.Effects)))
	for index := range intent.Effects {
		effect := &intent.Effects[index]
		buffer = base.AppendBytes(append(buffer, byte(effect.Kind)), effect.Key)
		switch effect.Kind {
		case EffectSet:
			buffer = base.AppendBytes(binary.AppendVarint(buffer, effect.Value.ExpiresAtMillis), effect.Value.Data)
		case EffectIncrement, EffectBound:
			buffer = binary.AppendVarint(binary.AppendVarint(buffer, effect.Credit), effect.Debit)
			buffer = binary.AppendVarint(buffer, effect.Minimum)
		}
	}
	return buffer
}

// DecodeIntent decodes a record of KindIntent. The result aliases data.
func DecodeIntent(data []byte) (Intent, error) {
	decoder := newVersionedDecoder(data)
	intent := Intent{ID: decoder.ReadBytes(), Attempt: ReadAttempt(&decoder), Participant: readParticipant(&decoder)}
	for count := readListLength(&decoder); count > 0 && decoder.Err() == nil; count-- {
		effect := Effect{Kind: EffectKind(decoder.ReadUint8()), Key: decoder.ReadBytes()}
		switch effect.Kind {
		case EffectRead, EffectDelete:
		case EffectSet:
			effect.Value = Value{ExpiresAtMillis: decoder.ReadVarint(), Data: decoder.ReadBytes()}
		case EffectIncrement, EffectBound:
			effect.Credit, effect.Debit, effect.Minimum = decoder.ReadVarint(), decoder.ReadVarint(), decoder.ReadVarint()
		default:
			decoder.Fail("effect kind")
		}
		intent.Effects = append(intent.Effects, effect)
	}
	return intent, decoder.Err()
}
