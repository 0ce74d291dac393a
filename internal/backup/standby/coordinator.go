package standby

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/follow"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

const (
	linkKey = "standby/link"
	// peerKeyKey names the document that gives every node the PublicKey of link.Peer.
	peerKeyKey = system.SharedPrefix + "site-peer-key"
)

// errStateChanged makes the caller repeat its checks.
var errStateChanged = admin.Errorf(admin.ErrUnavailable, "the site's state has changed concurrently")

// link is the document under linkKey. It holds what only the coordinator needs.
type link struct {
	// ClusterID differs from the topology's in a fork, which then ignores the document.
	ClusterID  string             `json:"cluster_id"`
	PrivateKey ed25519.PrivateKey `json:"private_key"`
	Peer       Endpoint           `json:"peer"`
	// Source is that in the primary's last message to a standby.
	Source follow.Source `json:"source"`
	// PendingFences has the promotions that the repositories of the former primaries have yet to record.
	PendingFences []pendingFence `json:"pending_fences,omitempty"`
}

// coordinator manages the site's state during one term.
type coordinator struct {
	Config
	term *cluster.Coordinator
	// editMutex serializes editDocuments, and changes is notified after that has changed the state.
	editMutex sync.Mutex
	changes   syncutil.Notifier
	contact   contact
	// stepError holds the last failure of the running step, or nil.
	stepError atomic.Pointer[string]
}

func (c *coordinator) getState() site.State { return site.ReadState(c.term.GetTopology()) }

func (c *coordinator) loadLink() (loaded link, err error) {
	document, isFound, err := c.term.Get(linkKey)
	if isFound && err == nil {
		err = json.Unmarshal(document.Value, &loaded)
	}
	if clusterID := c.term.GetTopology().ClusterID; loaded.ClusterID != clusterID {
		loaded = link{ClusterID: clusterID}
	}
	return loaded, err
}

// editDocuments atomically commits the changes that edit makes, unless it fails, and returns the resulting state.
func (c *coordinator) editDocuments(edit func(*site.State, *link) error) (site.State, error) {
	c.editMutex.Lock()
	defer c.editMutex.Unlock()
	previous := c.getState()
	editedLink, err := c.loadLink()
	if err != nil {
		return previous, err
	}
	state, previousLink := previous, encodeJSON(editedLink)
	if err := edit(&state, &editedLink); err != nil {
		return previous, err
	}
	var update system.Update
	if state != previous {
		update.Puts = append(update.Puts, system.Put{Key: site.StateKey, Value: encodeJSON(state)})
	}
	if state.HasFencedShards && !previous.HasFencedShards {
		update.CheckTopology = checkNoRestore // From this commit on, restore.CheckRole refuses a new one.
	}
	if encoded := encodeJSON(editedLink); !bytes.Equal(encoded, previousLink) {
		update.Puts = append(update.Puts, system.Put{Key: linkKey, Value: encoded})
	}
	if key := editedLink.Peer.PublicKey; key != nil && !bytes.Equal(key, c.term.GetTopology().Documents[peerKeyKey]) {
		update.Puts = append(update.Puts, system.Put{Key: peerKeyKey, Value: key})
	}
	if len(update.Puts) == 0 {
		return state, nil
	}
	if err := c.term.Update(update); err != nil || state == previous {
		return previous, err
	}
	c.Logger.Info("audit", "event", "site state changed", "role", state.GetRole(), "state", string(encodeJSON(state)))
	c.changes.Notify()
	return state, nil
}

// replaceState commits the result of edit only if the state still is expected.
func (c *coordinator) replaceState(expected site.State, edit func(*site.State)) error {
	_, err := c.editDocuments(func(state *site.State, _ *link) error {
		if *state != expected {
			return errStateChanged
		}
		edit(state)
		return nil
	})
	return err
}

// checkPrerequisites applies to either side of a new registration.
func (c *coordinator) checkPrerequisites() error {
	switch current := c.term.GetTopology(); {
	case !current.ClusterVersion.Supports(base.FeatureStandby):
		return newConflict("cluster %s has version %d, and a standby needs %d; run `stillpoint upgrade finalize` there", current.ClusterID, current.ClusterVersion, base.FeatureStandby)
	case current.RepositoryURL == "":
		return newConflict("cluster %s has no repository; give it one with `stillpoint snapshot settings --repository`", current.ClusterID)
	}
	return nil
}

func checkNoRestore(current *topology.Topology) error {
	if current.IsReplacing {
		return newConflict("a restore is running on cluster %s", current.ClusterID)
	}
	return nil
}

// waitForChange returns when changed is closed, timeout has passed or ctx ends.
func waitForChange(ctx context.Context, changed <-chan struct{}, timeout time.Duration) {
	select {
	case <-changed:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
}

func newConflict(format string, arguments ...any) error {
	return admin.Errorf(admin.ErrConflict, format, arguments...)
}

func encodeJSON[Document site.State | link | message](document Document) []byte {
	encoded, err := json.Marshal(document)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", document, err))
	}
	return encoded
}
