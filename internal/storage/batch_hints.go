package storage

// HintedReader is the part of a Batch that makes many reads cheaper. It changes no result, so other
// Writers need not implement it.
type HintedReader interface {
	// HintID is ReadHints.AddKey for the arguments of a later IsIDAbsent.
	HintID(hints *ReadHints, firstKey, lastKey []byte)
	// LoadHints loads the keys of hints into the CPU cache, if they are in memory, and empties hints.
	LoadHints(hints *ReadHints)
	// IsIDAbsent reports true only if a transaction id has no record in any bucket from that of firstKey to
	// that of lastKey. It takes one probe in each memtable and filter, and no I/O. It uses hints as a buffer.
	IsIDAbsent(hints *ReadHints, firstKey, lastKey []byte) bool
}

// ReadHints collects keys that a Batch is about to read. The zero value is empty.
type ReadHints struct {
	tags              []uint64
	firstKey, lastKey []byte
}

// AddKey adds key, without retaining it.
func (h *ReadHints) AddKey(key []byte) { h.tags = append(h.tags, computeTag(key)) }

func (h *ReadHints) encodeKeys(space keyspace, firstKey, lastKey []byte) (first, last []byte) {
	h.firstKey, h.lastKey = space.appendKey(h.firstKey[:0], sectionRecords, firstKey), space.appendKey(h.lastKey[:0], sectionRecords, lastKey)
	return h.firstKey, h.lastKey
}

// HintID implements HintedReader.
func (b *Batch) HintID(hints *ReadHints, firstKey, lastKey []byte) {
	hints.AddKey(firstKey)
	if snapshot := b.group.engine.snapshot.Load(); snapshot != nil {
		snapshot.getFiles(b.space).PrefetchID(hints.encodeKeys(b.space, firstKey, lastKey))
	}
}

// LoadHints implements HintedReader.
func (b *Batch) LoadHints(hints *ReadHints) {
	if len(hints.tags) == 0 {
		return
	}
	g := b.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	memtables := [...]*memtable{g.active, g.frozen, g.cachedRows}
	for _, t := range memtables {
		t.prefetchSlots(hints.tags)
	}
	for _, tag := range hints.tags {
		for _, t := range memtables {
			if t.prefetchEntry(tag) {
				break
			}
		}
	}
	hints.tags = hints.tags[:0]
}

// IsIDAbsent implements HintedReader.
func (b *Batch) IsIDAbsent(hints *ReadHints, firstKey, lastKey []byte) bool {
	g, tag := b.group, computeTag(firstKey)
	g.mutex.Lock()
	// A flush publishes its snapshot before it removes the frozen memtable.
	snapshot, isStored := g.engine.snapshot.Load(), g.isStored
	mayExist := b.writes.findTag(tag)|g.active.findTag(tag)|g.frozen.findTag(tag) != 0 || g.isDescriptorLost || g.space != b.space || snapshot == nil
	g.mutex.Unlock()
	return !mayExist && (!isStored || snapshot.getFiles(b.space).ExcludesID(hints.encodeKeys(b.space, firstKey, lastKey)))
}
