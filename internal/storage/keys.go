package storage

import (
	"encoding/binary"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
)

// A keyspace is the prefix of all Pebble keys of one group. Install switches a group to a new
// keyspace and deletes the old one with a range tombstone. Unlike an excise, that leaves Pebble
// snapshots intact. All integers in keys are big-endian.
//
//	keyspace(4) | sectionRecords | record key                    -> value
//	keyspace(4) | sectionChanges | last index(8) | part number(4) -> part of a change log run
//	keyspace(4) | sectionDescriptor                              -> descriptor
type keyspace uint32

const (
	sectionRecords byte = iota
	sectionChanges
	sectionDescriptor
	sectionEnd

	prefixBytes = 5
	// descriptorVersion covers the format of the whole keyspace.
	descriptorVersion = 2
)

func (k keyspace) appendKey(buffer []byte, section byte, key []byte) []byte {
	return append(append(binary.BigEndian.AppendUint32(buffer, uint32(k)), section), key...)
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

// descriptor is the metadata of a keyspace.
type descriptor struct {
	group   base.GroupID
	applied Applied
	// changeLogStart is the lowest index after which the change log has every change.
	changeLogStart uint64
	// changeLogBytes is the size of the stored change log.
	changeLogBytes uint64
}

func (d descriptor) encode() []byte {
	buffer := []byte{descriptorVersion}
	for _, field := range []uint64{uint64(d.group), d.applied.Index, d.applied.Term, d.changeLogStart, d.changeLogBytes} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	return base.AppendBytes(buffer, d.applied.Configuration)
}

func decodeDescriptor(data []byte) (descriptor, error) {
	decoder := base.NewDecoder(data)
	if version := decoder.ReadUint8(); decoder.Err() == nil && version != descriptorVersion {
		return descriptor{}, fmt.Errorf("group descriptor has version %d, expected %d", version, descriptorVersion)
	}
	var result descriptor
	result.group = base.GroupID(decoder.ReadUvarint())
	result.applied.Index = decoder.ReadUvarint()
	result.applied.Term = decoder.ReadUvarint()
	result.changeLogStart = decoder.ReadUvarint()
	result.changeLogBytes = decoder.ReadUvarint()
	result.applied.Configuration = append([]byte(nil), decoder.ReadBytes()...)
	return result, decoder.Err()
}
