package simulator

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/storage"
	"github.com/lirawell/stillpoint/internal/storage/raftlog"
)

// segmentBytes is small, so that short runs truncate the log and need state transfers.
const segmentBytes = 1024

// records is the state of one group. A committed map is never modified, so a reference is a pin.
type records = testkit.MapStore

type groupState struct {
	records records
	applied storage.Applied
}

// storedGroup is one group in the engine, which has no log of its own: a crash reverts to durable.
type storedGroup struct{ current, durable groupState }

type frame struct {
	position raftlog.Position
	payload  []byte
}

// disk holds what survives a process. frames has only the synced frames of the log.
type disk struct {
	frames []frame
	end    raftlog.Position
	groups map[base.GroupID]storedGroup
}

func (d *disk) clone() disk { return disk{slices.Clone(d.frames), d.end, maps.Clone(d.groups)} }

func (d *disk) appendFrame(payload []byte) raftlog.Position {
	if uint32(d.end) >= segmentBytes {
		d.end = raftlog.Position(d.end.Segment()+1) << 32
	}
	position := d.end
	d.frames = append(d.frames, frame{position, payload})
	d.end += raftlog.Position(len(payload))
	return position
}

func (d *disk) readLog(buffer []byte, position raftlog.Position) error {
	for _, stored := range d.frames {
		if position >= stored.position && position < stored.position+raftlog.Position(len(stored.payload)) {
			copy(buffer, stored.payload[position-stored.position:])
			return nil
		}
	}
	return fmt.Errorf("log position %#x was removed", uint64(position))
}

func (d *disk) removeLogBefore(segment uint32) {
	d.frames = slices.DeleteFunc(d.frames, func(stored frame) bool { return stored.position.Segment() < segment })
}

func (d *disk) flushEngine() {
	for id, group := range d.groups {
		d.groups[id] = storedGroup{group.current, group.current}
	}
}

func (d *disk) dropUnflushed() {
	for id, group := range d.groups {
		d.groups[id] = storedGroup{group.durable, group.durable}
	}
}
