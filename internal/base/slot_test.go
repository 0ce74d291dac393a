package base

import "testing"

func TestComputeSlotMatchesRedisCluster(t *testing.T) {
	for key, expected := range map[string]Slot{"": 0, "123456789": 0x31c3, "foo": 12182, "{foo}.bar": 12182, "x{foo}{y}": 12182} {
		if slot := ComputeSlot([]byte(key)); slot != expected {
			t.Errorf("slot of %q = %d, expected %d", key, slot, expected)
		}
	}
	if ComputeSlot([]byte("{}foo")) == ComputeSlot([]byte("{}bar")) {
		t.Error("an empty hash tag decides the slot, expected the whole key to be hashed")
	}
}

func TestShardsPartitionTheSlots(t *testing.T) {
	for _, shardCount := range []int{1, 3, 360, 12000, SlotCount} {
		next := Slot(0)
		for shard := ShardID(1); int(shard) <= shardCount; shard++ {
			start, end := GetSlotRange(shard, shardCount)
			if start != next || end <= start || FindShard(start, shardCount) != shard || FindShard(end-1, shardCount) != shard {
				t.Fatalf("shard %d of %d has slots [%d, %d), expected a range from %d that maps back to it", shard, shardCount, start, end, next)
			}
			next = end
		}
		if next != SlotCount {
			t.Errorf("%d shards end at slot %d, expected %d", shardCount, next, SlotCount)
		}
	}
}

func TestComputeSlotMatchesTheBitwiseChecksumAtEveryLength(t *testing.T) {
	var key []byte
	var checksum uint16
	for index := range 1000 {
		value := byte(index * 37)
		if value == '{' {
			continue
		}
		key, checksum = append(key, value), checksum^uint16(value)<<8
		for range 8 {
			checksum = checksum<<1 ^ 0x1021*(checksum>>15)
		}
		if actual, expected := ComputeSlot(key), Slot(checksum%SlotCount); actual != expected {
			t.Fatalf("ComputeSlot(%x) = %d, expected %d", key, actual, expected)
		}
	}
}
