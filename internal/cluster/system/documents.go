package system

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/storage"
)

// SharedPrefix starts the keys of documents that also appear in Topology.Documents on every node.
// Keep them small: a change of one sends all of them to every node.
const SharedPrefix = "shared/"

// ErrConflict means that a condition of an Update did not hold, so nothing changed.
var ErrConflict = errors.New("the document was changed concurrently")

// Document is one value in the system group.
type Document struct {
	Key   string
	Value []byte
	// Version increases with every write, and is never reused after a deletion.
	Version uint64
}

// Condition requires the document Key to have Version, where 0 means that it is absent.
type Condition struct {
	Key     string
	Version uint64
}

// Put stores Value under Key.
type Put struct {
	Key   string
	Value []byte
}

// Update is an atomic change of the system group. Deletes take effect before Puts.
type Update struct {
	Conditions []Condition
	// CheckTopology, if set, can refuse the update. No other change comes between it and the commit.
	CheckTopology func(*topology.Topology) error
	Puts          []Put
	Deletes       []string
	// Layout, if set, replaces all shards with those of a higher generation.
	Layout *topology.Layout
	// RepositoryURL, if set, replaces the location of the cluster's repository.
	RepositoryURL string
	// Replacement, if set, publishes the state of a restore.
	Replacement *Replacement
	// Recovery, if set, re-forms shards. The update fails if one has changed since topology version RecoveryVersion.
	Recovery        Recovery
	RecoveryVersion uint64
}

// Recovery re-forms groups that have lost their majority.
type Recovery interface {
	// ApplyTo fails if one of those groups has changed since the topology had plannedVersion.
	ApplyTo(editor *topology.Editor, plannedVersion uint64) error
}

// Writes are the changes of documents that accompany an edit of the topology. Deletes take effect before Puts.
type Writes struct {
	Conditions []Condition
	Puts       []Put
	Deletes    []string
}

// Replacement holds the values of Topology.IsReplacing and of each Shard.IsFenced.
type Replacement struct {
	IsRunning bool
	// FencedShards is sorted.
	FencedShards []base.ShardID
}

// viewSystemGroup reads the local replica of the system group.
func (n *Node) viewSystemGroup(read func(storage.Reader) error) error {
	engine := n.Engine.Load()
	if engine == nil {
		return ErrNotCoordinator
	}
	group, err := engine.OpenGroup(base.SystemGroup)
	if err != nil {
		return err
	}
	return group.View(read)
}

// ReadDocument reads the local replica of the system group, which may lag behind the leader.
func (n *Node) ReadDocument(key string) (document Document, isFound bool, err error) {
	err = n.viewSystemGroup(func(reader storage.Reader) error {
		document, isFound, err = getDocument(reader, key)
		return err
	})
	return document, isFound, err
}

// Get returns a document. It reflects every Update of this and earlier terms. Only a following
// Confirm shows that no later term exists.
func (c *Coordinator) Get(key string) (document Document, isFound bool, err error) {
	document, isFound, err = c.Node.ReadDocument(key)
	return document, isFound, errors.Join(err, c.checkTerm())
}

// List returns the documents whose key starts with prefix, sorted by key, like Get.
func (c *Coordinator) List(prefix string) (documents []Document, err error) {
	lower := documentPrefix + prefix
	err = c.Node.viewSystemGroup(func(reader storage.Reader) error {
		return reader.Scan([]byte(lower), nil, func(key, record []byte) bool {
			hasPrefix := strings.HasPrefix(string(key), lower)
			if hasPrefix {
				documents = append(documents, decodeDocument(string(key[len(documentPrefix):]), record))
			}
			return hasPrefix
		})
	})
	return documents, errors.Join(err, c.checkTerm())
}

// Update commits update, fenced by this term. After ErrNotCoordinator the outcome is unknown and
// the term has ended; the next term reads the result. After any other error nothing changed.
func (c *Coordinator) Update(update Update) error {
	writes := Writes{Conditions: update.Conditions, Puts: update.Puts, Deletes: update.Deletes}
	return c.Commit(&writes, update.EditTopology)
}

// EditTopology makes the changes of u that every node sees.
func (u Update) EditTopology(editor *topology.Editor) error {
	if u.CheckTopology != nil {
		if err := u.CheckTopology(editor.Topology); err != nil {
			return err
		}
	}
	if u.Layout != nil {
		recordReplacedGeneration(editor)
	}
	for _, key := range u.Deletes {
		if strings.HasPrefix(key, SharedPrefix) {
			editor.SetDocument(key, nil)
		}
	}
	for _, put := range u.Puts {
		if strings.HasPrefix(put.Key, SharedPrefix) {
			editor.SetDocument(put.Key, append([]byte{}, put.Value...))
		}
	}
	if u.RepositoryURL != "" {
		recordFormerRepository(editor, u.RepositoryURL)
		editor.RepositoryURL, editor.IsChanged = u.RepositoryURL, true
	}
	if u.Replacement != nil {
		editor.IsReplacing, editor.IsChanged = u.Replacement.IsRunning, true
		for id, shard := range editor.Shards {
			if _, isFenced := slices.BinarySearch(u.Replacement.FencedShards, id); isFenced != shard.IsFenced {
				editor.UpdateShard(id, func(shard *topology.Shard) { shard.IsFenced = isFenced })
			}
		}
	}
	if u.Recovery != nil {
		if err := u.Recovery.ApplyTo(editor, u.RecoveryVersion); err != nil {
			return err
		}
	}
	if u.Layout == nil {
		return nil
	}
	if err := validateLayout(editor.Topology, *u.Layout); err != nil {
		return err
	}
	editor.SetLayout(*u.Layout)
	return nil
}

func validateLayout(current *topology.Topology, layout topology.Layout) error {
	if layout.Generation <= current.Generation || len(layout.Shards) < 1 || len(layout.Shards) > base.SlotCount {
		return fmt.Errorf("layout has generation %d and %d shards, expected a generation above %d and 1 to %d shards",
			layout.Generation, len(layout.Shards), current.Generation, base.SlotCount)
	}
	for index, nodes := range layout.Shards {
		if len(nodes) == 0 {
			return fmt.Errorf("layout gives shard %d no node", index+1)
		}
		for _, node := range nodes {
			if current.GetNode(node) == nil {
				return fmt.Errorf("layout places shard %d on node %d, which has left the cluster", index+1, node)
			}
		}
	}
	return nil
}

// WritePauseKey names the document, in every node's topology, that exists while writes are paused.
const WritePauseKey = SharedPrefix + "write-pause"
