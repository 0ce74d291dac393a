package storage

import (
	"encoding/binary"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
)

// A keyspace is the prefix of all Pebble keys of one incarnation of a group. Install and DropGroup
// switch a group to a new keyspace and delete the old one with a range tombstone. Unlike an excise,
// that leaves Pebble snapshots intact, and the ingested files overlap nothing.
//
//	keyspace(4, big-endian) | sectionDescriptor                     -> descriptor
//	keyspace(4, big-endian) | sectionRecords    | record key        -> value
type keyspace uint32

const (
	sectionDescriptor byte = iota
	sectionRecords
	sectionEnd

	prefixBytes       = 5
	descriptorVersion = 1
)

func (k keyspace) appendKey(buffer []byte, section byte, key []byte) []byte {
	return append(append(binary.BigEndian.AppendUint32(buffer, uint32(k)), section), key...)
}

func (k keyspace) encodeKey(section byte, key []byte) []byte {
	return k.appendKey(make([]byte, 0, prefixBytes+len(key)), section, key)
}

// encodeBounds returns the Pebble keys that bound the record keys in [lower, upper).
func (k keyspace) encodeBounds(lower, upper []byte) (encodedLower, encodedUpper []byte) {
	if upper == nil {
		return k.encodeKey(sectionRecords, lower), k.encodeKey(sectionRecords+1, nil)
	}
	return k.encodeKey(sectionRecords, lower), k.encodeKey(sectionRecords, upper)
}

// descriptor is the metadata of a keyspace.
type descriptor struct {
	group base.GroupID
	// incarnation orders the keyspaces of one group. The highest is current.
	incarnation uint64
	// isDropped marks a keyspace that exists only to supersede the group's earlier ones.
	isDropped bool
	applied   Applied
}

func (d descriptor) encode() []byte {
	buffer := []byte{descriptorVersion, 0}
	if d.isDropped {
		buffer[1] = 1
	}
	for _, field := range []uint64{uint64(d.group), d.incarnation, d.applied.Index, d.applied.Term} {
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
	result.isDropped = decoder.ReadUint8() != 0
	result.group = base.GroupID(decoder.ReadUvarint())
	result.incarnation = decoder.ReadUvarint()
	result.applied.Index = decoder.ReadUvarint()
	result.applied.Term = decoder.ReadUvarint()
	result.applied.Configuration = append([]byte(nil), decoder.ReadBytes()...)
	return result, decoder.Err()
}
