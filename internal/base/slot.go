package base

import "bytes"

// SlotCount is the number of hash slots in the Redis Cluster protocol.
const SlotCount = 16384

// Slot is a hash slot, from 0 to SlotCount-1.
type Slot uint16

// crc16Table is the lookup table of CRC-16/XMODEM.
var crc16Table = func() (table [256]uint16) {
	for index := range table {
		checksum := uint16(index) << 8
		for range 8 {
			checksum = checksum<<1 ^ 0x1021*(checksum>>15)
		}
		table[index] = checksum
	}
	return table
}()

// ComputeSlot returns the slot of key. If key has a non-empty {hash tag}, only the tag is hashed.
func ComputeSlot(key []byte) Slot {
	if start := bytes.IndexByte(key, '{'); start >= 0 {
		if length := bytes.IndexByte(key[start+1:], '}'); length > 0 {
			key = key[start+1 : start+1+length]
		}
	}
	var checksum uint16
	for _, value := range key {
		checksum = checksum<<8 ^ crc16Table[byte(checksum>>8)^value]
	}
	return Slot(checksum % SlotCount)
}

// FindShard returns the shard that owns slot in a cluster of shardCount shards.
func FindShard(slot Slot, shardCount int) ShardID {
	return ShardID(int(slot)*shardCount/SlotCount + 1)
}

// GetSlotRange returns the slots [start, end) that shard owns in a cluster of shardCount shards.
func GetSlotRange(shard ShardID, shardCount int) (start, end Slot) {
	findStart := func(index int) Slot { return Slot((index*SlotCount + shardCount - 1) / shardCount) }
	return findStart(int(shard) - 1), findStart(int(shard))
}
