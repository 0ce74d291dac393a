package frontend

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/durable"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

const (
	// coverageDuration exceeds the 10 minutes within which a SCAN of all nodes is complete. The
	// margin lets a leader cover for a successor whose leadership was too short to be recorded.
	coverageDuration = 11 * time.Minute
	// The coverage is renewed after each change of leadership, within these intervals.
	minCoverageInterval = 50 * time.Millisecond
	maxCoverageInterval = 10 * time.Second
)

// scanCoverage records the slots that this node has recently owned. A client scans the nodes one
// after another, and a shard can move to a node that it has already scanned. So SCAN also returns
// the keys of these slots: whichever node owned a slot when the client began will return its keys.
type scanCoverage struct {
	origin time.Time
	// deadlines holds, relative to origin, the end of each slot's coverage.
	deadlines [base.SlotCount]atomic.Int64
}

// setShard covers the slots of shard for duration from now.
func (c *scanCoverage) setShard(current *topology.Topology, shard base.ShardID, duration time.Duration) {
	start, end := base.GetSlotRange(shard, current.GetShardCount())
	for slot := start; slot < end; slot++ {
		c.setSlot(slot, duration)
	}
}

func (c *scanCoverage) setSlot(slot base.Slot, duration time.Duration) {
	c.deadlines[slot].Store(int64(time.Since(c.origin) + duration))
}

// overlaps reports whether a slot in [start, end) is covered.
func (c *scanCoverage) overlaps(start, end base.Slot) bool {
	for slot := start; slot < end; slot++ {
		if deadline := time.Duration(c.deadlines[slot].Load()); deadline != 0 && deadline > time.Since(c.origin) {
			return true
		}
	}
	return false
}

// encode returns one bit for each slot, which is clear if the slot is covered. Thus a file that a
// crash has truncated or filled with zeros covers too much, which only repeats keys.
func (c *scanCoverage) encode() []byte {
	bitmap := make([]byte, base.SlotCount/8)
	for slot := range base.Slot(base.SlotCount) {
		if !c.overlaps(slot, slot+1) {
			bitmap[slot/8] |= 1 << (slot % 8)
		}
	}
	return bitmap
}

func (c *scanCoverage) decode(bitmap []byte) {
	for slot := range base.Slot(base.SlotCount) {
		if len(bitmap) != base.SlotCount/8 || bitmap[slot/8]&(1<<(slot%8)) == 0 {
			c.setSlot(slot, coverageDuration)
		}
	}
}

// loadCoverage covers the slots that the previous process at this node's address covered.
func (s *Server) loadCoverage() {
	bitmap, err := durable.ReadFile(s.FileSystem, s.CoveragePath)
	if !errors.Is(err, fs.ErrNotExist) || s.hasFormerNode() {
		s.router.coverage.decode(bitmap)
	}
}

// hasFormerNode reports whether this server has lost its data directory. Its former node may have led
// any shard, also one whose replica has moved away since, and may have left the cluster already.
func (s *Server) hasFormerNode() bool {
	current := s.Membership.GetTopology()
	self := current.GetNode(s.Membership.GetID())
	return self != nil && (slices.Contains(current.ListFormerAdminAddresses(), self.AdminAddress) || slices.ContainsFunc(current.Nodes, func(node *topology.Node) bool {
		return node != self && node.ClientAddress == self.ClientAddress
	}))
}

// trackCoverage renews and stores the coverage until the server is closed.
func (s *Server) trackCoverage() {
	var storedBitmap []byte
	var servedGroups map[base.GroupID]bool
	for s.ctx.Err() == nil {
		changes := s.router.leadership.Changes()
		servedGroups = s.renewCoverage(servedGroups)
		if bitmap := s.router.coverage.encode(); !bytes.Equal(bitmap, storedBitmap) {
			if err := overwriteFile(s.FileSystem, s.CoveragePath, bitmap); err != nil {
				s.Logger.Warn("cannot store the slots that SCAN covers", "error", err)
			} else {
				storedBitmap = bitmap
			}
		}
		_ = syncutil.Sleep(s.ctx, minCoverageInterval)
		select {
		case <-s.ctx.Done():
		case <-changes:
		case <-time.After(maxCoverageInterval):
		}
	}
}

// renewCoverage covers and returns the groups that this node serves. A group that it served at the
// last call is no longer covered if it is empty, so the first moves in a new cluster repeat no key.
func (s *Server) renewCoverage(previousGroups map[base.GroupID]bool) (servedGroups map[base.GroupID]bool) {
	current, err := s.router.getTopology()
	if err != nil {
		return previousGroups
	}
	servedGroups = map[base.GroupID]bool{}
	for shard := range current.Shards {
		group := current.GetGroupID(shard)
		if _, isServing := s.router.leadership.GetServingTerm(group); isServing {
			servedGroups[group] = true
			s.router.coverage.setShard(current, shard, coverageDuration)
		} else if previousGroups[group] && s.store.IsEmpty(group) {
			s.router.coverage.setShard(current, shard, 0)
		}
	}
	return servedGroups
}

// overwriteFile writes data in place, which needs no free space once the file exists.
func overwriteFile(fileSystem vfs.FS, path string, data []byte) error {
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, durable.SyncAndClose(file, nil))
}
