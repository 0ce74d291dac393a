package legacy

import (
	"github.com/lirawell/stillpoint/internal/base"
)

// MaxStepCount is the largest number of operations in a TXN. The caller enforces it.
const MaxStepCount = 1000

// StepCode selects what a Step does. The numbers are a stored format.
type StepCode uint8

// The operations of a TXN, with the fields of Step that each uses.
const (
	StepSet       StepCode = 1 // Key, Value
	StepDelete    StepCode = 2 // Key
	StepIncrement StepCode = 3 // Key, Integer
	StepIfEqual   StepCode = 4 // Key, Value
	StepIfAbsent  StepCode = 5 // Key
	StepIfAtLeast StepCode = 6 // Key, Integer (IFGE)
)

// IsGuard reports whether the code is a condition rather than a write.
func (c StepCode) IsGuard() bool { return c >= StepIfEqual }

// Commutes reports whether steps of this code can share a key with others that commute.
func (c StepCode) Commutes() bool { return c == StepIncrement || c == StepIfAtLeast }

func (c StepCode) String() string {
	return [...]string{"", "SET", "DEL", "INCRBY", "IFEQ", "IFABSENT", "IFGE"}[c]
}

// Step is one operation of a TXN. Fields that its code does not use must be zero.
type Step struct {
	Code    StepCode
	Key     []byte
	Value   []byte
	Integer int64
	// position is the index of the step in its TXN. Only decoded steps have it.
	position int
}

// readSteps reads steps up to the end of the input.
func readSteps(decoder *base.Decoder, steps []Step) []Step {
	for decoder.Len() > 0 {
		code, position := StepCode(decoder.ReadUint8()), decoder.ReadUvarint()
		if code < StepSet || code > StepIfAtLeast || position >= MaxStepCount || len(steps) >= MaxStepCount {
			decoder.Fail("transaction operation")
		}
		steps = append(steps, Step{Code: code, position: int(position), Key: decoder.ReadBytes(), Value: decoder.ReadBytes(), Integer: decoder.ReadVarint()})
	}
	return steps
}
