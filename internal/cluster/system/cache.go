package system

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// lazySaveDelay is the mean delay before a change that does not affect local replicas is saved.
const lazySaveDelay = time.Minute

// EncodeTopology encodes a whole topology with its leader reports.
func EncodeTopology(current *topology.Topology) []byte {
	return append(base.AppendBytes(nil, current.EncodeDelta(0)), current.EncodeLeaders(0)...)
}

// DecodeTopology reverses EncodeTopology.
func DecodeTopology(data []byte) (*topology.Topology, error) {
	decoder := base.NewDecoder(data)
	decoded, err := topology.Decode(decoder.ReadBytes())
	if err != nil {
		return nil, err
	}
	reports, err := topology.DecodeLeaders(decoder.ReadRest())
	return decoded.MergeLeaders(reports), err
}

// CompressionCache holds the last result of CompressTopology. At init, one server sends the same
// topology to all others.
type CompressionCache struct {
	mutex   sync.Mutex
	version uint64
	// coordinatorTerm is part of the key, because a joining node must find the coordinator.
	coordinatorTerm uint64
	data            []byte
}

// CompressTopology returns current in the form in which a joining server receives it.
func (c *CompressionCache) CompressTopology(current *topology.Topology) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, term := current.GetCoordinator(); current.Version != c.version || term != c.coordinatorTerm {
		var buffer bytes.Buffer
		// The level is valid and the buffer cannot fail.
		writer, _ := flate.NewWriter(&buffer, flate.BestSpeed)
		_, _ = writer.Write(EncodeTopology(current))
		_ = writer.Close()
		c.version, c.coordinatorTerm, c.data = current.Version, term, buffer.Bytes()
	}
	return c.data
}

// DecompressTopology reverses CompressTopology.
func DecompressTopology(compressed []byte) (*topology.Topology, error) {
	data, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(compressed)), transport.MaxPayloadBytes))
	if err != nil {
		return nil, fmt.Errorf("decompress topology: %w", err)
	}
	return DecodeTopology(data)
}

// ReadCachedTopology returns the topology in directory and the id of its node, or nil if the node has
// not joined a cluster. With ErrNotMember it returns the topology too.
func ReadCachedTopology(directory *datadir.Directory, identity datadir.Identity) (*topology.Topology, base.NodeID, error) {
	data, err := directory.ReadTopology()
	if data == nil {
		return nil, 0, err
	}
	cached, err := DecodeTopology(data)
	if err != nil {
		return nil, 0, fmt.Errorf("load cached topology: %w", err)
	}
	cached = cached.ConvertToFork(identity.ForkClusterID)
	self := cached.FindToken(identity.Token)
	if self == nil {
		return cached, 0, ErrNotMember
	}
	return cached, self.ID, nil
}

// saveTopologyLazily saves changes after a random delay, so that one change does not make every
// node sync at once. A stale cache only costs a larger delta after a restart.
func (n *Node) saveTopologyLazily() {
	for syncutil.Sleep(n.Context, lazySaveDelay/2+rand.N(lazySaveDelay)) == nil {
		if err := n.SaveVersion(n.GetTopology()); err != nil {
			n.Logger.Warn("cannot save the topology", "error", err)
		}
	}
}

// upgradeCache rewrites the cache, which decodes to cached, if it has an earlier encoding. A release that lacks
// the cluster version of cached then refuses the data directory.
func upgradeCache(directory *datadir.Directory, cached *topology.Topology) error {
	stored, err := directory.ReadTopology()
	if encoded := EncodeTopology(cached); err == nil && !bytes.Equal(stored, encoded) {
		err = directory.SaveTopology(encoded)
	}
	if err != nil {
		return fmt.Errorf("upgrade the cached topology: %w", err)
	}
	return nil
}
