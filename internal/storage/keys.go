package storage

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// A keyspace is a databaseNumber (high 32 bits) and the prefix of all Pebble keys of one group. Install switches a group to a new
// keyspace and deletes the old one with a range tombstone. Unlike an excise, that leaves Pebble
// snapshots intact. All integers in keys are big-endian.
//
//	prefix(4) | sectionRecords | record key                 -> value
//	prefix(4) | sectionAges | part number(4)                -> part of the age list of the last flush
//	prefix(4) | sectionDescriptor                           -> descriptor
//	prefix(4) | sectionExpiry | expiry time(8) | record key -> nothing
type keyspace uint64

func (n databaseNumber) getKeyspace(prefix uint32) keyspace {
	return keyspace(n)<<32 | keyspace(prefix)
}
func (k keyspace) getDatabase() databaseNumber { return databaseNumber(k >> 32) }
func (k keyspace) getPrefix() uint32           { return uint32(k) }

const (
	sectionRecords byte = iota
	sectionAges
	sectionDescriptor
	sectionExpiry
	sectionEnd

	keyspaceBytes = 4
	prefixBytes   = keyspaceBytes + 1
	// descriptorVersion covers the format of the whole keyspace. In keyListVersion, sectionAges holds
	// lists of changed keys, and there is no expiry index.
	descriptorVersion = 3
	keyListVersion    = 2

	flagIncompleteExpiryIndex = 1
)

// decodeKeyspace returns the keyspace of a Pebble key or bound.
func (n databaseNumber) decodeKeyspace(key []byte) keyspace {
	var padded [keyspaceBytes]byte
	copy(padded[:], key)
	return n.getKeyspace(binary.BigEndian.Uint32(padded[:]))
}

// The record key of a transaction id is slot(2) | kind(1) | bucket(4, only for kindBucketedID) | id. The
// filters of sstables depend on that, so it is a stored format.
const (
	kindOffset                 = 2
	kindID, kindBucketedID     = 0x11, 0x12
	idOffset, bucketedIDOffset = 3, 7
)

// parseTransactionID returns the id in the record key of a transaction id.
func parseTransactionID(key []byte) (id []byte, isID bool) {
	switch {
	case len(key) >= idOffset && key[kindOffset] == kindID:
		return key[idOffset:], true
	case len(key) >= bucketedIDOffset && key[kindOffset] == kindBucketedID:
		return key[bucketedIDOffset:], true
	default:
		return nil, false
	}
}

// parseStoredTransactionID is parseTransactionID for a Pebble key.
func parseStoredTransactionID(key []byte) (id []byte, isID bool) {
	if len(key) < prefixBytes || key[keyspaceBytes] != sectionRecords {
		return nil, false
	}
	return parseTransactionID(key[prefixBytes:])
}

func (k keyspace) appendKey(buffer []byte, section byte, key []byte) []byte {
	return append(append(binary.BigEndian.AppendUint32(buffer, k.getPrefix()), section), key...)
}

func (k keyspace) encodeKey(section byte, key []byte) []byte {
	return k.appendKey(make([]byte, 0, prefixBytes+len(key)), section, key)
}

// encodeBounds returns the Pebble keys that bound the keys of section in [lower, upper). A nil upper
// means the end of the section.
func (k keyspace) encodeBounds(section byte, lower, upper []byte) (encodedLower, encodedUpper []byte) {
	if upper == nil {
		return k.encodeKey(section, lower), k.encodeKey(section+1, nil)
	}
	return k.encodeKey(section, lower), k.encodeKey(section, upper)
}

// keyspaceRange includes both first and last.
type keyspaceRange struct{ first, last keyspace }

func (r keyspaceRange) contains(space keyspace) bool { return r.first <= space && space <= r.last }

func (r keyspaceRange) containsAny(groups []listedGroup) bool {
	return slices.ContainsFunc(groups, func(listed listedGroup) bool { return r.contains(listed.space) })
}

func (r keyspaceRange) encodeBounds() (lower, upper []byte) {
	return r.first.encodeKey(sectionRecords, nil), r.last.encodeKey(sectionEnd, nil)
}

// descriptor is the metadata of a keyspace. It is stored together with the runs of the change log.
type descriptor struct {
	group   base.GroupID
	applied Applied
	// changeLogStart is the lowest index after which the change log has every change.
	changeLogStart uint64
	// isExpiryIndexIncomplete means that some stored records may have no entry in the expiry index.
	isExpiryIndexIncomplete bool
	// hasKeyLists means that the keyspace has keyListVersion. Its next flush converts it.
	hasKeyLists bool
}

func (d descriptor) encode(runs []changeRun) []byte {
	var flags uint64
	if d.isExpiryIndexIncomplete {
		flags = flagIncompleteExpiryIndex
	}
	buffer := base.AppendUvarints([]byte{descriptorVersion}, uint64(d.group), d.applied.Index, d.applied.Term, d.changeLogStart, flags)
	buffer = base.AppendUvarints(base.AppendBytes(buffer, d.applied.Configuration), uint64(len(runs)))
	for _, run := range runs {
		buffer = base.AppendUvarints(buffer, run.lastIndex, run.ageCount, uint64(run.byteCount), uint64(len(run.fileNumbers)))
		buffer = base.AppendUvarints(buffer, run.fileNumbers...)
	}
	return buffer
}

func decodeDescriptor(data []byte) (result descriptor, runs []changeRun, err error) {
	decoder := base.NewDecoder(data)
	result.hasKeyLists = len(data) > 0 && data[0] == keyListVersion
	if result.hasKeyLists {
		decoder.ReadUint8()
	} else {
		decoder.ReadVersion("group descriptor", descriptorVersion)
	}
	result.group = base.GroupID(decoder.ReadUvarint())
	result.applied.Index = decoder.ReadUvarint()
	result.applied.Term = decoder.ReadUvarint()
	result.changeLogStart = decoder.ReadUvarint()
	flags := decoder.ReadUvarint() // In keyListVersion, this is the size of the lists.
	result.applied.Configuration = append([]byte(nil), decoder.ReadBytes()...)
	if result.hasKeyLists {
		result.changeLogStart, result.isExpiryIndexIncomplete = max(result.changeLogStart, result.applied.Index), true
		return result, nil, decoder.Err()
	}
	if flags&^flagIncompleteExpiryIndex != 0 {
		decoder.FailWith(fmt.Errorf("group descriptor has the unknown flags %#x: %w", flags, base.ErrUnknownVersion))
	}
	result.isExpiryIndexIncomplete = flags != 0
	for range decoder.ReadCount() {
		run := changeRun{lastIndex: decoder.ReadUvarint(), ageCount: decoder.ReadUvarint(), byteCount: int64(decoder.ReadUvarint())}
		for range decoder.ReadCount() {
			run.fileNumbers = append(run.fileNumbers, decoder.ReadUvarint())
		}
		if len(run.fileNumbers) == 0 {
			decoder.Fail("file count")
		}
		runs = append(runs, run)
	}
	return result, runs, decoder.Err()
}
