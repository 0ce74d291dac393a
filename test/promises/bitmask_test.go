package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	bitmaskKeyCount = 4
	bitCount        = 60
)

// bitmaskGroup is a set of counters to which each transaction adds its own bit, so a value names every transaction that it contains.
type bitmaskGroup struct {
	// Prefixes each have their own hash tag, under which are one counter and the entries of the increments.
	Prefixes [bitmaskKeyCount]string
	// Increments is indexed by bit.
	Increments []*increment
	Reads      []bitmaskRead
}

// increment is one TXN that adds its bit to the counters KeyIndexes, and sets an entry beside the first of them.
type increment struct {
	ID         string
	KeyIndexes []int
	Send       operation
	// MayBePartial is set if "shard recover" lists ID in a cluster that is too old to complete transactions.
	MayBePartial bool
}

type bitmaskRead struct {
	Name       string
	Start, End time.Duration
	Values     map[int]uint64 // by key index
}

func (g *bitmaskGroup) getCounterKey(keyIndex int) string { return g.Prefixes[keyIndex] + "counter" }

func (g *bitmaskGroup) getEntryKey(bit int) string {
	return fmt.Sprintf("%sentry:%02d", g.Prefixes[g.Increments[bit].KeyIndexes[0]], bit)
}

func (g *bitmaskGroup) listKeys() (keys []string) {
	for keyIndex := range bitmaskKeyCount {
		keys = append(keys, g.getCounterKey(keyIndex))
	}
	for bit := range g.Increments {
		keys = append(keys, g.getEntryKey(bit))
	}
	return keys
}

func parseBitmask(text string) uint64 {
	value, _ := strconv.ParseUint(text, 10, 64)
	return value
}

func createHashTag() string { return fmt.Sprintf("{%x}", rand.Uint64()) }

// getBitmaskGroup returns the newest group, which has a free bit. The caller holds w.mutex.
func (w *workload) getBitmaskGroup() *bitmaskGroup {
	if count := len(w.Bitmasks); count == 0 || len(w.Bitmasks[count-1].Increments) == bitCount {
		group := &bitmaskGroup{}
		for keyIndex := range group.Prefixes {
			group.Prefixes[keyIndex] = w.Prefix + createHashTag()
		}
		w.Bitmasks = append(w.Bitmasks, group)
	}
	return w.Bitmasks[len(w.Bitmasks)-1]
}

// stepIncrement sends a TXN over 1 to 5 shards. Some reuse the id of the previous one, which may still be running.
func (w *workload) stepIncrement(c *client) {
	w.mutex.Lock()
	group := w.getBitmaskGroup()
	bit, current := len(group.Increments), &increment{KeyIndexes: rand.Perm(bitmaskKeyCount)[:1+rand.N(bitmaskKeyCount)]}
	current.ID = []string{w.Prefix, group.Prefixes[rand.N(bitmaskKeyCount)], group.Prefixes[current.KeyIndexes[0]]}[rand.N(3)] + w.createToken()
	if bit > 0 && rand.N(8) == 0 {
		current.ID = group.Increments[bit-1].ID
	}
	group.Increments = append(group.Increments, current)
	command := []string{"TXN", current.ID, "SET", group.getEntryKey(bit), "entry"}
	w.mutex.Unlock()
	for _, keyIndex := range current.KeyIndexes {
		command = append(command, "INCRBY", group.getCounterKey(keyIndex), strconv.Itoa(1<<bit))
	}
	if rand.N(200) == 0 { // Large transactions have a queue of their own. This guard is always true.
		command = append(command, "IFNE", group.Prefixes[current.KeyIndexes[0]]+"absent", strings.Repeat(bulkValue, 5))
	}
	start := getTime()
	result := c.send(current.ID, command)[0]
	current.Send = operation{Command: command, Start: start, End: getTime(), Reply: result}
}

// stepBitmaskRead reads counters with GET, PREFIXSCAN or a read-only TXN.
func (w *workload) stepBitmaskRead(c *client) {
	w.mutex.Lock()
	w.getBitmaskGroup()
	group := w.Bitmasks[max(0, len(w.Bitmasks)-1-rand.N(2)*rand.N(4))]
	w.mutex.Unlock()
	keyIndexes := rand.Perm(bitmaskKeyCount)[:1+rand.N(bitmaskKeyCount)]
	first, transaction := keyIndexes[0], []string{"TXN", createHashTag()}
	for _, keyIndex := range keyIndexes {
		transaction = append(transaction, "GET", group.getCounterKey(keyIndex))
	}
	command := [][]string{transaction, transaction, transaction, {"GET", group.getCounterKey(first)},
		{"PREFIXSCAN", group.Prefixes[first]}, {"PREFIXSCAN", group.Prefixes[first], "REV"}}[rand.N(6)]
	sent := w.sendPipeline(c, command[1], command)[0]
	if sent.Reply.Error != "" {
		return
	}
	read := bitmaskRead{Name: command[0], Start: sent.Start, End: sent.End, Values: map[int]uint64{first: parseBitmask(sent.Reply.Text)}}
	var scannedKeys []string
	for index, element := range sent.Reply.Elements {
		switch {
		case command[0] == "TXN":
			read.Values[keyIndexes[index]] = parseBitmask(element.Text)
		case index%2 == 0:
			scannedKeys = append(scannedKeys, element.Text)
		case scannedKeys[index/2] == group.getCounterKey(first):
			read.Values[first] = parseBitmask(element.Text)
		}
	}
	w.mutex.Lock()
	group.Reads = append(group.Reads, read)
	w.mutex.Unlock()
	if command[0] == "PREFIXSCAN" {
		if len(command) == 3 {
			slices.Reverse(scannedKeys)
		}
		w.checkPrefixScan(group, first, read.Values[first], scannedKeys)
	}
}

// checkPrefixScan checks that scannedKeys are in order, and are from the same state as the value of their counter.
func (r *record) checkPrefixScan(group *bitmaskGroup, keyIndex int, value uint64, scannedKeys []string) {
	var expected []string
	if value != 0 {
		expected = append(expected, group.getCounterKey(keyIndex))
	}
	r.mutex.Lock()
	for bit, current := range group.Increments {
		if current.KeyIndexes[0] == keyIndex && value>>bit&1 == 1 {
			expected = append(expected, group.getEntryKey(bit))
		}
	}
	r.mutex.Unlock()
	if !slices.Equal(scannedKeys, expected) {
		r.addViolation("prefix-scan", "PREFIXSCAN at %s returned %d keys, expected %d: %v and %v", formatTime(getTime()), len(scannedKeys), len(expected), scannedKeys, expected)
	}
}

func (g *bitmaskGroup) readContents(name string, start, end time.Duration, contents map[string]string) bitmaskRead {
	read := bitmaskRead{Name: name, Start: start, End: end, Values: map[int]uint64{}}
	for keyIndex := range bitmaskKeyCount {
		read.Values[keyIndex] = parseBitmask(contents[g.getCounterKey(keyIndex)])
	}
	return read
}

// countKeys returns how many of the counters of current this read saw with bit, and without it.
func (b bitmaskRead) countKeys(bit int, current *increment) (presentCount, absentCount int) {
	for _, keyIndex := range current.KeyIndexes {
		value, isRead := b.Values[keyIndex]
		if value>>bit&1 == 1 {
			presentCount++
		} else if isRead {
			absentCount++
		}
	}
	return presentCount, absentCount
}

// hasMoreThan reports whether b has a bit that other lacks in the same counter.
func (b bitmaskRead) hasMoreThan(other bitmaskRead) bool {
	for keyIndex, value := range other.Values {
		if b.Values[keyIndex]&^value != 0 {
			return true
		}
	}
	return false
}

func (r *record) checkBitmasks() {
	for _, group := range r.Bitmasks {
		final := group.readContents("the final state", infiniteTime-1, infiniteTime, r.Final)
		r.checkIncrementOutcomes(group, final)
		reads := append(slices.Clone(group.Reads), final)
		for _, cut := range slices.Concat(r.Snapshots, r.Points) {
			reads = append(reads, group.readContents("cut "+cut.ID, cut.Start, cut.End, cut.Contents))
		}
		for index, read := range reads {
			r.checkBitmaskRead(group, read, final)
			// A cut may have a transaction that is committed and not yet visible, so it constrains no later read.
			for _, other := range group.Reads {
				switch {
				case !other.hasMoreThan(read):
				case other.End < read.Start:
					r.addViolation("read-order", "%s at %s has %x of %v, after %s at %s had %x", read.Name, formatTime(read.Start), read.Values, group.Prefixes, other.Name, formatTime(other.End), other.Values)
				case index < len(group.Reads) && read.hasMoreThan(other):
					r.addViolation("read-divergence", "%s at %s has %x of %v, and %s has %x", read.Name, formatTime(read.Start), read.Values, group.Prefixes, other.Name, other.Values)
				}
			}
		}
	}
}

func (r *record) checkBitmaskRead(group *bitmaskGroup, read, final bitmaskRead) {
	var sentBits [bitmaskKeyCount]uint64
	for bit, current := range group.Increments {
		switch presentCount, absentCount := read.countKeys(bit, current); {
		case presentCount > 0 && absentCount > 0 && !current.MayBePartial:
			r.addViolation("partial-transaction", "%s at %s has %x, which is a part of bit %d: %v at %s got %+v", read.Name, formatTime(read.Start), read.Values, bit, current.Send.Command, formatTime(current.Send.Start), current.Send.Reply)
		case absentCount > 0 && current.Send.Reply.Text == "OK" && current.Send.End < read.Start:
			r.addViolation("missing-transaction", "%s at %s lacks %v, which got OK at %s", read.Name, formatTime(read.Start), current.Send.Command, formatTime(current.Send.End))
		}
		for _, keyIndex := range current.KeyIndexes {
			if current.Send.Start < read.End {
				sentBits[keyIndex] |= 1 << bit
			}
		}
	}
	for keyIndex, value := range read.Values {
		if value&^(sentBits[keyIndex]&final.Values[keyIndex]) != 0 {
			r.addViolation("uncommitted-transaction", "%s at %s has %s = %x; sent by then: %x; final: %x", read.Name, formatTime(read.Start), group.getCounterKey(keyIndex), value, sentBits[keyIndex], final.Values[keyIndex])
		}
	}
}

// checkIncrementOutcomes checks that no refused increment is applied, and at most one for each id.
func (r *record) checkIncrementOutcomes(group *bitmaskGroup, final bitmaskRead) {
	appliedCounts := map[string]int{}
	for bit, current := range group.Increments {
		presentCount, _ := final.countKeys(bit, current)
		if presentCount == 0 {
			continue
		}
		appliedCounts[current.ID]++
		if result := current.Send.Reply; result.Error != "" && !result.isUnknown() {
			r.addViolation("refused-write", "%v at %s got %s and was applied", current.Send.Command, formatTime(current.Send.Start), result.Error)
		}
	}
	for _, current := range group.Increments {
		result, appliedCount := current.Send.Reply, appliedCounts[current.ID]
		isTrueConflict := strings.HasPrefix(result.Error, "IDCONFLICT committed") && appliedCount == 1
		if appliedCount > 1 || result.Error != "" && !result.isRefused() && !result.isUnknown() && !isTrueConflict {
			r.addViolation("id-conflict", "%v at %s got %+v; %d transactions with its id were applied", current.Send.Command, formatTime(current.Send.Start), result, appliedCount)
		}
	}
}

// checkFencedIncrements checks that each increment is whole in replaced or in the new generation, and not in both.
func (r *record) checkFencedIncrements(replaced map[string]string) {
	for _, group := range r.Bitmasks {
		before, after := group.readContents("", 0, 0, replaced), group.readContents("", 0, 0, r.Final)
		for bit, current := range group.Increments {
			beforeCount, _ := before.countKeys(bit, current)
			afterCount, _ := after.countKeys(bit, current)
			isWhole, isAbsent := beforeCount*afterCount == 0 && beforeCount+afterCount == len(current.KeyIndexes), beforeCount+afterCount == 0
			result := current.Send.Reply
			if isValid := isAbsent && result.Error != "" || isWhole && (result.Error == "" || result.isUnknown()); !isValid {
				r.addViolation("restore-fence", "%v at %s got %+v; the safety snapshot has %d of its keys, and the cluster %d", current.Send.Command, formatTime(current.Send.Start), result, beforeCount, afterCount)
			}
		}
	}
}
