package identity

import (
	"encoding/json"
	"errors"
	"io/fs"
	"net/netip"
	"slices"

	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// lastRunName is the file of a lastRun.
const lastRunName = "last-run"

// lastRun describes the last process that had a confirmed disk and was not relocating.
type lastRun struct {
	// InstanceID is the result of datadir.Directory.ReadInstanceID.
	InstanceID    string   `json:"instance_id"`
	JoinAddresses []string `json:"join_addresses"`
	// OriginalAddress is the peer address of a node whose cluster has never started as a possible copy.
	OriginalAddress string `json:"original_address,omitempty"`
	// RegisteredSeeds is set to the --join list of the last run that reached a coordinator, if this run has not.
	RegisteredSeeds *[]string `json:"registered_seeds,omitempty"`
	// IsUnregisteredCopy is the result of isUnregisteredCopy.
	IsUnregisteredCopy bool `json:"is_unregistered_copy,omitempty"`
}

// listRegisteredSeeds returns the --join list of the last run that reached a coordinator. r may be nil.
func (r *lastRun) listRegisteredSeeds() []string {
	switch {
	case r == nil:
		return nil
	case r.RegisteredSeeds != nil:
		return *r.RegisteredSeeds
	}
	return r.JoinAddresses
}

func isHostName(address string) bool {
	_, err := netip.ParseAddrPort(address)
	return err != nil
}

func describeRun(c system.Config) lastRun {
	return lastRun{InstanceID: c.Directory.ReadInstanceID(), JoinAddresses: slices.Compact(slices.Sorted(slices.Values(c.JoinAddresses)))}
}

func hasSeedsOf(c system.Config, run *lastRun) bool {
	return slices.Equal(c.ListSeeds(), system.Config{Endpoint: c.Endpoint, JoinAddresses: run.JoinAddresses}.ListSeeds())
}

// saveLastRun does nothing until the disk is confirmed and the node is not relocating. It needs b.relocationMutex.
func (g *Guard) saveLastRun() {
	if g.IsChecking.Load() || g.isRelocating() {
		return
	}
	run := describeRun(g.Config)
	run.IsUnregisteredCopy = g.isUnregisteredCopy()
	if !g.mayBeCopy() {
		run.OriginalAddress = g.Config.Endpoint.PeerAddress
	}
	if formerSeeds := append([]string{}, g.formerSeeds...); !g.IsRegistered.Load() && !slices.Equal(formerSeeds, run.JoinAddresses) {
		run.RegisteredSeeds = &formerSeeds
	}
	data, _ := json.Marshal(run) // It holds only strings.
	if saved, _ := g.Config.Directory.ReadFile(lastRunName); slices.Equal(saved, data) {
		return
	}
	if err := g.Config.Directory.WriteFile(lastRunName, data); err != nil {
		g.Logger.Warn("cannot record this run, so a start at another address will count as that of a copy", "error", err)
	}
}

// seedKind says what the --join list has besides the server itself.
type seedKind uint8

const (
	// seedsOnlySelf includes a server without --join.
	seedsOnlySelf seedKind = iota
	// seedsUnlisted means that the cached topology has none of the other seeds.
	seedsUnlisted
	seedsListed
)

// startEvidence compares a node's stored state with the server that starts on it.
type startEvidence struct {
	isAtNewAddress bool
	// isSameDirectory is set if the state is provably the one of the last run, and no copy or clone of it.
	isSameDirectory bool
	// isCopy is set if the files were copied, or a running original was found.
	isCopy bool
	// hasNewSeeds and hasSameSeeds compare --join with that of the last run. Neither is set if that is unknown.
	hasNewSeeds, hasSameSeeds bool
	// hasSeedNames is set if --join has a host name, which can stand for other servers than in the last run.
	hasSeedNames bool
	seeds        seedKind
}

// mayBelongToCopy reports whether the addresses in the cached topology may be those of another instance of the
// cluster. A server belongs where its --join list leads. So it trusts those addresses only at its former address,
// and only if nothing shows that it was set up anew.
func (e startEvidence) mayBelongToCopy() bool {
	switch {
	case e.isAtNewAddress:
		return true
	case e.isSameDirectory:
		return false
	}
	return e.hasNewSeeds || e.isCopy && e.seeds == seedsUnlisted && (!e.hasSameSeeds || e.hasSeedNames)
}

// stateReader reads the files of the current state, or of a quarantined one.
type stateReader func(name string) ([]byte, error)

// readLastRun returns nil if the file is unusable, or absent as in a data directory of release 0.2.
func readLastRun(readFile stateReader) (run *lastRun) {
	data, _ := readFile(lastRunName)
	_ = json.Unmarshal(data, &run)
	return run
}

// collectStartEvidence also returns the relocation that the node self is in if mayBelongToCopy holds.
func collectStartEvidence(c system.Config, readFile stateReader, cached *topology.Topology, self *topology.Node, hasCopiedFiles bool) (startEvidence, pendingRelocation, error) {
	pending := pendingRelocation{FormerAddress: self.PeerAddress}
	data, err := readFile(relocationName)
	if len(data) > 0 {
		err = json.Unmarshal(data, &pending)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return startEvidence{}, pending, err
	}
	evidence := startEvidence{isAtNewAddress: pending.FormerAddress != c.Endpoint.PeerAddress}
	if previous, current := readLastRun(readFile), describeRun(c); previous != nil {
		evidence.isSameDirectory = !pending.IsCopy && current.InstanceID != "" && current.InstanceID == previous.InstanceID
		evidence.hasSameSeeds = hasSeedsOf(c, previous)
		evidence.hasNewSeeds = !evidence.hasSameSeeds
	}
	evidence.hasSeedNames = slices.ContainsFunc(c.JoinAddresses, isHostName)
	pending.IsCopy = pending.IsCopy || hasCopiedFiles && !evidence.isSameDirectory
	// An ordinary restart does not depend on the seeds, and so makes no DNS query.
	if evidence.isCopy = pending.IsCopy; !evidence.isAtNewAddress && evidence.isCopy {
		evidence.seeds = classifySeeds(c, cached)
		// Release 0.2 has not stored its list, so any unknown seed of copied files may be a new one.
		evidence.hasNewSeeds = evidence.hasNewSeeds || !evidence.hasSameSeeds && slices.ContainsFunc(c.JoinAddresses, func(seed string) bool { return isSeedUnlisted(c, cached, seed) })
	}
	return evidence, pending, nil
}
