package txn

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// listIntentsToProbe returns the intents whose outcome a GET of key must ask for.
func (n *testNode) listIntentsToProbe(key string) (intents []kv.Pending) {
	selection := kv.Selection{Operations: []kv.Operation{{Code: kv.CodeGet, Key: []byte(key)}}, Term: n.term}
	n.mustSucceed(n.machine.View(new(kv.View), &selection, func(view *kv.View) error {
		intents = view.Undecided
		return nil
	}))
	return intents
}

// readBesideDelayedHome returns the error of a GET of a key with a pending credit, whose home handles each packet
// after queueDelay. With isHotKey, a later credit of the key has committed. No packet is lost, no node is suspected,
// and the pending credit commits too.
func readBesideDelayedHome(t *testing.T, queueDelay time.Duration, isHotKey bool) (readErr error) {
	t.Helper()
	c := newTestCluster(t, 0, 3)
	home, reader, otherHome := c.nodes[0], c.nodes[1], c.nodes[2]
	home.isThrottled = true
	key := reader.findKey()
	pendingCredit := c.credit(home.findKey(), key)
	c.runFor(0)
	if isHotKey {
		c.expectReply(c.credit(otherHome.findKey(), key), 0, "OK", nil)
	}
	if intents := reader.listIntentsToProbe(key); len(intents) > 0 {
		readErr = errors.New("the probe has no result")
		reader.core.Probe(reader.machine.GetGroup(), intents, func(_ bool, err error) { readErr = err })
		reader.core.Flush()
	}
	// dueTimes has an element for each packet in home.inbox.
	var dueTimes []time.Duration
	for ; c.now < time.Second; c.tick() {
		for ; len(dueTimes) > 0 && dueTimes[0] <= c.now; dueTimes = dueTimes[1:] {
			home.receiveMessages(1)
		}
		c.runFor(0)
		for len(dueTimes) < len(home.inbox) {
			dueTimes = append(dueTimes, c.now+queueDelay)
		}
		// As in kv's probeIntents, an outcome that arrives by itself also ends the wait.
		if !errors.Is(readErr, kv.ErrUndecided) && len(reader.listIntentsToProbe(key)) == 0 {
			readErr = nil
		}
	}
	c.expectReply(pendingCredit, 0, "OK", nil)
	return readErr
}

func TestReadBesideADelayedHome(t *testing.T) {
	t.Parallel()
	if err := readBesideDelayedHome(t, 60*time.Millisecond, true); err != nil {
		t.Errorf("error of the read of a hot key with a queue delay of 60 ms = %v, expected none", err)
	}
	if err := readBesideDelayedHome(t, 100*time.Millisecond, false); err != nil {
		t.Errorf("error of the read of a key without a later commit = %v, expected none", err)
	}
}

// measureRoundTrip derives the timeout of a probe from the reader's own shard, which is fast, and not from the home.
func TestKnownIssueReadOfAHotKeyIsRefusedBesideADelayedHome(t *testing.T) {
	t.Parallel()
	const queueDelay = 100 * time.Millisecond
	var violation error
	if err := readBesideDelayedHome(t, queueDelay, true); errors.Is(err, kv.ErrUndecided) {
		violation = fmt.Errorf("the read was refused beside a running home with a queue delay of %v: %w", queueDelay, err)
	} else if err != nil {
		t.Fatal(err)
	}
	testkit.ExpectFailure(t, violation)
}
