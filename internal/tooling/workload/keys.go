package workload

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/history"
)

const (
	// A hotspot sends hotspotShare of the operations to hotspotSize of the keys.
	hotspotShare = 0.9
	hotspotSize  = 0.01
	// chainLength is the number of keys that a causal chain writes before it starts over.
	chainLength = 256

	valueHeaderBytes = 10
	minValueBytes    = 16
)

// Keyspace names and selects the keys of one instance. No two instances share a key, so each can
// check a snapshot against its own history. Keys are numbered: first the preloadable keys, then
// those of the causal chains, then the inserted ones.
type Keyspace struct {
	prefix       []byte
	keyCount     uint32
	firstInsert  uint32
	groupSize    uint32
	runID        uint32
	distribution string
	zipfian      zipfian
	// localTags has a hash tag for each slot of this instance, with Config.UsesLocalSlots.
	localTags [][]byte
}

// NewKeyspace returns the keys of one instance. runID distinguishes the inserted keys of different runs.
func NewKeyspace(config Config, runID uint32, instance int) *Keyspace {
	keyCount := uint32(config.KeyCount / config.InstanceCount)
	keyspace := &Keyspace{
		prefix:       fmt.Appendf(nil, "%s%04d:", config.KeyPrefix, instance),
		keyCount:     keyCount,
		firstInsert:  keyCount + uint32(config.ChainCount)*chainLength,
		groupSize:    uint32(config.GroupSize),
		runID:        runID,
		distribution: config.Distribution,
		zipfian:      newZipfian(keyCount, config.ZipfExponent),
	}
	if config.UsesLocalSlots {
		keyspace.localTags = findHashTags(getSlotShare(instance, config.InstanceCount))
	}
	return keyspace
}

// getSlotShare returns the slots [first, end) that an instance reads in snapshots.
func getSlotShare(instance, instanceCount int) (first, end int) {
	return instance * base.SlotCount / instanceCount, (instance + 1) * base.SlotCount / instanceCount
}

// findHashTags returns a tag, with its braces, for each of the slots [first, end).
func findHashTags(first, end int) [][]byte {
	tags := make([][]byte, end-first)
	for number, missingCount := uint64(0), len(tags); missingCount > 0; number++ {
		tag := append(appendDigits([]byte("{"), number, 4, 64), '}')
		if slot := int(base.ComputeSlot(tag)); slot >= first && slot < end && tags[slot-first] == nil {
			tags[slot-first], missingCount = tag, missingCount-1
		}
	}
	return tags
}

// selectKey draws one of the preloadable keys.
func (k *Keyspace) selectKey() uint32 {
	switch k.distribution {
	case DistributionZipfian:
		return k.zipfian.selectRank(rand.Float64())
	case DistributionHotspot:
		if rand.Float64() < hotspotShare {
			return rand.Uint32N(max(uint32(float64(k.keyCount)*hotspotSize), 1))
		}
	}
	return rand.Uint32N(k.keyCount)
}

// AppendName appends the name of a key, which has 24 bytes with the default prefix and no groups.
func (k *Keyspace) AppendName(buffer []byte, key uint32) []byte {
	buffer = append(buffer, k.prefix...)
	isLocal := k.localTags != nil && (key < k.keyCount || key >= k.firstInsert)
	if isLocal {
		group := uint64(key / max(k.groupSize, 1))
		buffer = append(buffer, k.localTags[mixBits(group*0xa0761d6478bd642f)%uint64(len(k.localTags))]...)
	}
	switch {
	case key >= k.firstInsert:
		// The multiplication permutes the numbers, so that inserts are not in key order.
		buffer = appendDigits(append(buffer, '+'), uint64(key*2654435761), 6, 64)
		return appendDigits(buffer, uint64(k.runID), 6, 64)
	case isLocal:
		return appendDigits(buffer, uint64(key), 7, 32)
	case k.groupSize > 0 && key < k.keyCount:
		buffer = appendDigits(append(buffer, '{'), uint64(key/k.groupSize), 10, 10)
		return appendDigits(append(buffer, '}'), uint64(key%k.groupSize), 3, 10)
	}
	return appendDigits(buffer, uint64(key), 13, 10)
}

// appendDigits appends number with leading zeros, in a radix of at most 64.
func appendDigits(buffer []byte, number uint64, width int, radix uint64) []byte {
	const digits = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ-_"
	buffer = append(buffer, "0000000000000"[:width]...)
	for index := len(buffer) - 1; number > 0; index, number = index-1, number/radix {
		buffer[index] = digits[number%radix]
	}
	return buffer
}

// zipfian draws ranks as YCSB does, by the method of Gray et al. The standard library's Zipf
// does not accept exponents below 1.
type zipfian struct{ count, zeta, secondThreshold, eta, alpha float64 }

func newZipfian(count uint32, exponent float64) zipfian {
	// The terms beyond exactCount are summed as an integral.
	const exactCount = 10_000
	total, zeta := float64(count), 0.0
	for rank := 1.0; rank <= min(total, exactCount); rank++ {
		zeta += math.Pow(rank, -exponent)
	}
	if total > exactCount {
		zeta += (math.Pow(total+0.5, 1-exponent) - math.Pow(exactCount+0.5, 1-exponent)) / (1 - exponent)
	}
	secondThreshold := 1 + math.Pow(2, -exponent)
	eta := (1 - math.Pow(2/total, 1-exponent)) / (1 - secondThreshold/zeta)
	return zipfian{total, zeta, secondThreshold, eta, 1 / (1 - exponent)}
}

// selectRank maps a uniform number in [0, 1) to a rank, of which 0 is the most frequent.
func (z zipfian) selectRank(uniform float64) uint32 {
	switch scaled := uniform * z.zeta; {
	case scaled < 1:
		return 0
	case scaled < z.secondThreshold:
		return 1
	}
	return uint32(min(z.count*math.Pow(z.eta*uniform-z.eta+1, z.alpha), z.count-1))
}

func (s *ValueSizes) selectSize() int {
	totalWeight := 0
	for _, size := range *s {
		totalWeight += size.Weight
	}
	index, remaining := 0, rand.IntN(totalWeight)
	for ; remaining >= (*s)[index].Weight; index++ {
		remaining -= (*s)[index].Weight
	}
	return (*s)[index].Bytes
}

// writeID identifies the write that stored a value.
type writeID struct {
	runID    uint32
	instance uint16
	sequence history.Sequence
}

// appendValue appends id, followed by incompressible bytes that depend on key, id and byteCount.
// Any instance can therefore verify any value without a history.
func appendValue(buffer, key []byte, id writeID, byteCount int) []byte {
	end := len(buffer) + byteCount
	buffer = slices.Grow(buffer, byteCount+8)
	buffer = binary.LittleEndian.AppendUint32(buffer, id.runID)
	buffer = binary.LittleEndian.AppendUint16(buffer, id.instance)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(id.sequence))
	state := mixBits(uint64(id.runID)<<32|uint64(id.sequence)) ^ uint64(id.instance)<<32 ^ uint64(byteCount)
	for _, character := range key {
		state = (state ^ uint64(character)) * 0x100000001b3
	}
	for len(buffer) < end {
		state += 0xa0761d6478bd642f
		buffer = binary.LittleEndian.AppendUint64(buffer, mixBits(state))
	}
	return buffer[:end]
}

// mixBits is the output function of the wyrand generator.
func mixBits(state uint64) uint64 {
	high, low := bits.Mul64(state, state^0xe7037ed1a0b428db)
	return high ^ low
}

// valueVerifier holds the buffer in which expected values are built.
type valueVerifier struct{ expected []byte }

// verifyValue returns the write that value names, and whether that write stored exactly value under key.
func (v *valueVerifier) verifyValue(key, value []byte) (writeID, bool) {
	if len(value) < minValueBytes {
		return writeID{}, false
	}
	id := writeID{binary.LittleEndian.Uint32(value), binary.LittleEndian.Uint16(value[4:]), history.Sequence(binary.LittleEndian.Uint32(value[6:valueHeaderBytes]))}
	v.expected = appendValue(v.expected[:0], key, id, len(value))
	return id, bytes.Equal(v.expected, value)
}
