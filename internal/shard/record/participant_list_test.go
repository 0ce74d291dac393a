package record

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestParticipantListRoundTripsWithinItsBound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, test := range []struct{ listedCount, shardCount, maxLength int }{
		{1, 1, 20}, {1, base.SlotCount, 20}, {65, 65, 30}, {65, 12000, 100}, {1000, 1024, 150}, {1000, 12000, 700}, {1000, base.SlotCount, 800},
	} {
		list := ParticipantList{TimeMicros: 1.8e15, RecoveryTermSum: 7}
		for _, index := range random.Perm(test.shardCount)[:test.listedCount] {
			list.Shards = append(list.Shards, base.ShardID(index+1))
		}
		slices.Sort(list.Shards)
		encoded := AppendParticipantList(nil, &list)
		if decoded, err := DecodeParticipantList(encoded); err != nil || !reflect.DeepEqual(decoded, list) || len(encoded) > test.maxLength {
			t.Errorf("%+v: %d bytes decode to %v with error %v, expected %v", test, len(encoded), decoded, err, list)
		}
		for length := range encoded {
			if _, err := DecodeParticipantList(encoded[:length]); err == nil {
				t.Errorf("%+v: the first %d of %d bytes decode, expected an error", test, length, len(encoded))
			}
		}
	}
	if IsParticipantList(AppendWriteSet(nil, &WriteSet{})) {
		t.Error("a write set counts as a participant list")
	}
}
