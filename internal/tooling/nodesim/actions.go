package nodesim

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

type actionKind int

const (
	// kindFault ends its fault before it returns. Together, faults lose no acknowledged write.
	kindFault actionKind = iota
	// kindCommand runs during faults, so it may fail.
	kindCommand
	// kindIncident runs alone, unless it starts other actions. If it discards writes, it calls endRewind.
	kindIncident
)

// action is something that happens to a cluster under load. An error of run is a violation.
type action struct {
	name string
	kind actionKind
	run  func(*round, *rand.Rand) error
}

// A new feature adds its entry here, and thereby meets all others.
var actions = []action{
	{"kill", kindFault, killServer},
	{"restart", kindFault, restartServer},
	{"power-loss", kindFault, cutPowerOfOne},
	{"power-loss-all", kindFault, cutPowerOfAll},
	{"power-loss-at-upload", kindFault, cutPowerAtUpload},
	{"partition", kindFault, partitionNetwork},
	{"dead-link", kindFault, blockLink},
	{"slow-network", kindFault, delayLinks},
	{"late-leader", kindFault, stallDuringSnapshots},
	{"reset-connections", kindFault, resetConnections},
	{"stall-disk", kindFault, stallDisk},
	{"fill-disk", kindFault, fillDisk},
	{"empty-disk", kindFault, emptyDisk},
	{"copy-files", kindFault, copyFiles},
	{"flip-bit", kindFault, flipBit},
	{"fail-repository", kindFault, failRepository},
	{"slow-repository", kindFault, delayRepository},

	{"snapshot", kindCommand, createSnapshot},
	{"cancel-snapshot", kindCommand, cancelSnapshot},
	{"delete-snapshot", kindCommand, deleteSnapshot},
	{"prune", kindCommand, pruneSnapshots},
	{"scrub", kindCommand, scrubRepository},
	{"settings", kindCommand, changeSettings},
	{"move-shard", kindCommand, moveShard},
	{"hot-spot", kindCommand, createHotSpot},
	{"transaction-status", kindCommand, checkTransactionStatus},
	{"drain", kindCommand, drainNode},
	{"replace-node", kindCommand, replaceNode},
	{"pause-writes", kindCommand, pauseWrites},
	{"upgrade", kindCommand, upgradeCluster},
	{"session", kindCommand, runSession},
	{"large-values", kindCommand, writeLargeValues},

	{"restore", kindIncident, restoreCut},
	{"restore-checkpoint", kindIncident, restoreFromCheckpoints},
	{"restore-cut-off", kindIncident, restoreOverCutOffNodes},
	{"recover", kindIncident, recoverDestroyedNodes},
	{"recover-cut-off", kindIncident, recoverCutOffNodes},
	{"roll-back-disk", kindIncident, rollBackDisk},
	{"roll-back-pair", kindIncident, rollBackPair},
	{"roll-back-all", kindIncident, rollBackAll},
	{"copy-majority", kindIncident, copyMajority},
	{"copy-all-and-join", kindIncident, copyAllAndJoin},
	{"move-servers", kindIncident, moveServers},
	{"clone", kindIncident, startClones},
	{"fork", kindIncident, forkCluster},
	{"snapshot-without-node", kindIncident, snapshotWithoutNode},
	{"pause-cut-off", kindIncident, pauseCutOffNodes},
	{"damage-pack", kindIncident, damagePack},
	{"straggler", kindIncident, probeStraggler},
}

func selectActions(names []string) (selected []action, err error) {
	if len(names) == 0 {
		return actions, nil
	}
	for _, name := range names {
		index := slices.IndexFunc(actions, func(a action) bool { return a.name == name })
		if index < 0 {
			return nil, fmt.Errorf("no action has the name %q", name)
		}
		selected = append(selected, actions[index])
	}
	return selected, nil
}
