package base

import "bytes"

// SlotCount is the number of hash slots in the Redis Cluster protocol.
const SlotCount = 16384

// Slot is a hash slot, from 0 to SlotCount-1.
type Slot uint16

// crc16Tables[n][value] is the CRC-16/XMODEM of the byte value followed by n zero bytes.
var crc16Tables = func() (tables [8][256]uint16) {
	for value := range 256 {
		checksum := uint16(value) << 8
		for zeroCount := range tables {
			for range 8 {
				checksum = checksum<<1 ^ 0x1021*(checksum>>15)
			}
			tables[zeroCount][value] = checksum
		}
	}
	return tables
}()

// ComputeSlot returns the slot of key. If key has a non-empty {hash tag}, only the tag is hashed.
func ComputeSlot(key []byte) Slot {
	if start := bytes.IndexByte(key, '{'); start >= 0 {
		if length := bytes.IndexByte(key[start+1:], '}'); length > 0 {
			key = key[start+1 : start+1+length]
		}
	}
	var checksum uint16
	for ; len(key) >= 8; key = key[8:] {
		rest := crc16Tables[5][key[2]] ^ crc16Tables[4][key[3]] ^ crc16Tables[3][key[4]] ^ crc16Tables[2][key[5]] ^ crc16Tables[1][key[6]] ^ crc16Tables[0][key[7]]
		checksum = crc16Tables[7][byte(checksum>>8)^key[0]] ^ crc16Tables[6][byte(checksum)^key[1]] ^ rest
	}
	for ; len(key) >= 4; key = key[4:] {
		checksum = crc16Tables[3][byte(checksum>>8)^key[0]] ^ crc16Tables[2][byte(checksum)^key[1]] ^ crc16Tables[1][key[2]] ^ crc16Tables[0][key[3]]
	}
	for _, value := range key {
		checksum = checksum<<8 ^ crc16Tables[0][byte(checksum>>8)^value]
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
