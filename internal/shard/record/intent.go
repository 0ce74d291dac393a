package record

import (
	"encoding/binary"
	"fmt"
	"math"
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

// IsEscrow reports whether effects of this kind share a key with increments.
func (k EffectKind) IsEscrow() bool { return k == EffectIncrement || k == EffectBound }

// Effect is what a prepared transaction does to one key if it commits.
type Effect struct {
	Kind EffectKind
	Key  []byte
	// Value is the new value of EffectSet.
	Value Value
	// Credit (at least 0) and Debit (at most 0) are the sums of the positive and of the negative
	// deltas of EffectIncrement.
	Credit, Debit int64
	// Minimum and Maximum are the granted IFGE and IFLE bounds of EffectIncrement or EffectBound, or
	// the limits of int64.
	Minimum, Maximum int64
}

// IsWrite reports whether the effect changes its key.
func (e *Effect) IsWrite() bool { return e.Kind != EffectRead && e.Kind != EffectBound }

// Apply returns the state of the key after the effect. stored is the key's record if found is
// true, even if it has expired: an increment is ordered before an expiry that passed while it was
// pending. The caller applies expiry to the result.
func (e *Effect) Apply(stored Value, found bool) (result Value, exists bool, err error) {
	return e.ApplyWithBuffer(nil, stored, found)
}

// ApplyWithBuffer is like Apply, but appends the data of an incremented value to buffer.
func (e *Effect) ApplyWithBuffer(buffer []byte, stored Value, found bool) (result Value, exists bool, err error) {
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
		result.Data = strconv.AppendInt(buffer, sum, 10)
		return result, true, nil
	default:
		return stored, found, nil
	}
}

// VoteState is what a shard knows about an attempt on which it has voted.
type VoteState uint8

// The states. The numbers are a stored format.
const (
	// VotePending is a grant whose effects are not applied yet, and lock their keys.
	VotePending VoteState = 0
	// VoteCommitted is a grant whose effects are applied.
	VoteCommitted VoteState = 1
	// VoteFailed is a refusal because a guard or an increment failed.
	VoteFailed VoteState = 2
	// VoteRefused is any other refusal, or a grant of an attempt that was aborted.
	VoteRefused VoteState = 3
)

// IsGrant reports whether the vote counts toward the commit of its attempt.
func (s VoteState) IsGrant() bool { return s == VotePending || s == VoteCommitted }

// Intent is the vote of one shard on one transaction attempt.
type Intent struct {
	State       VoteState
	Coordinator base.NodeID
	ID          []byte
	Attempt     Attempt
	Participant Participant
	// ClockMillis is the shard's clock at the grant. While Attempt.StopsClock holds, that value decides
	// the expiry of its keys. It is math.MaxInt64 in version 1.
	ClockMillis int64
	// Effects has one element for each distinct key, and is empty unless State is VotePending.
	Effects []Effect
	// Failure is the error reply of VoteFailed. Among several, the one with the lowest FailureRank is sent.
	FailureRank uint64
	Failure     []byte
}

// IsLegacy reports whether the intent has version 1, which stores no Coordinator, State, ClockMillis
// or Effect.Maximum.
func (i *Intent) IsLegacy() bool { return i.Coordinator == 0 }

// AppendIntent appends the encoding of intent to buffer.
func AppendIntent(buffer []byte, intent *Intent) []byte {
	buffer = AppendAttempt(base.AppendBytes(append(buffer, selectVersion(intent.IsLegacy())), intent.ID), intent.Attempt)
	buffer = appendParticipant(buffer, intent.Participant)
	if !intent.IsLegacy() {
		buffer = binary.AppendVarint(binary.AppendUvarint(append(buffer, byte(intent.State)), uint64(intent.Coordinator)), intent.ClockMillis)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(intent.Effects)))
	for index := range intent.Effects {
		effect := &intent.Effects[index]
		buffer = base.AppendBytes(append(buffer, byte(effect.Kind)), effect.Key)
		switch {
		case effect.Kind == EffectSet && intent.State == VotePending:
			buffer = base.AppendBytes(binary.AppendVarint(buffer, effect.Value.ExpiresAtMillis), effect.Value.Data)
		case effect.Kind.IsEscrow() && intent.IsLegacy():
			buffer = binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(buffer, effect.Credit), effect.Debit), effect.Minimum)
		case effect.Kind.IsEscrow():
			buffer = binary.AppendVarint(binary.AppendVarint(buffer, effect.Credit), effect.Debit)
			buffer = appendBound(appendBound(buffer, effect.Minimum, math.MinInt64), effect.Maximum, math.MaxInt64)
		}
	}
	if intent.State == VoteFailed {
		buffer = base.AppendBytes(binary.AppendUvarint(buffer, intent.FailureRank), intent.Failure)
	}
	return buffer
}

// appendBound appends a zero byte if bound equals unbounded, and otherwise the byte 1 and bound.
func appendBound(buffer []byte, bound, unbounded int64) []byte {
	if bound == unbounded {
		return append(buffer, 0)
	}
	return binary.AppendVarint(append(buffer, 1), bound)
}

func readBound(decoder *base.Decoder, unbounded int64) int64 {
	if decoder.ReadUint8() == 0 {
		return unbounded
	}
	return decoder.ReadVarint()
}

// DecodeIntent decodes a record of KindIntent. The result aliases data.
func DecodeIntent(data []byte) (intent Intent, err error) {
	err = intent.Decode(data)
	return intent, err
}

// Decode is like DecodeIntent, but reuses the capacity of i.Effects.
func (i *Intent) Decode(data []byte) error {
	decoder, isLegacy := newVersionedDecoder(data)
	*i = Intent{
		ID: decoder.ReadBytes(), Attempt: ReadAttempt(&decoder), Participant: readParticipant(&decoder),
		ClockMillis: math.MaxInt64, Effects: i.Effects[:0],
	}
	if !isLegacy {
		i.State, i.Coordinator, i.ClockMillis = VoteState(decoder.ReadUint8()), base.NodeID(decoder.ReadUvarint()), decoder.ReadVarint()
	}
	if isLegacy != i.IsLegacy() {
		decoder.Fail("coordinator")
	}
	if i.State > VoteRefused {
		decoder.FailUnknown("vote state", uint64(i.State))
	}
	for count := readListLength(&decoder); count > 0 && decoder.Err() == nil; count-- {
		effect := Effect{Kind: EffectKind(decoder.ReadUint8()), Key: decoder.ReadBytes()}
		switch {
		case effect.Kind < EffectRead || effect.Kind > EffectBound:
			decoder.FailUnknown("effect kind", uint64(effect.Kind))
		case effect.Kind == EffectSet && i.State == VotePending:
			effect.Value = Value{ExpiresAtMillis: decoder.ReadVarint(), Data: decoder.ReadBytes()}
		case effect.Kind.IsEscrow() && isLegacy:
			effect.Credit, effect.Debit, effect.Minimum, effect.Maximum = decoder.ReadVarint(), decoder.ReadVarint(), decoder.ReadVarint(), math.MaxInt64
		case effect.Kind.IsEscrow():
			effect.Credit, effect.Debit = decoder.ReadVarint(), decoder.ReadVarint()
			effect.Minimum, effect.Maximum = readBound(&decoder, math.MinInt64), readBound(&decoder, math.MaxInt64)
		}
		i.Effects = append(i.Effects, effect)
	}
	if i.State == VoteFailed {
		i.FailureRank, i.Failure = decoder.ReadUvarint(), decoder.ReadBytes()
	}
	return decoder.Err()
}
