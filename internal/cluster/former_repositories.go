package cluster

import (
	"context"
	"encoding/json"
	"slices"
	"sync"

	"github.com/lirawell/stillpoint/internal/network/topology"
)

// A node that has missed a change of repository would never see a later fence. So the topology lists each
// former repository until it has a fence.
const (
	formerRepositoriesKey    = SharedPrefix + "former-repositories"
	maxFormerRepositoryCount = 4
)

func listFormerRepositories(current *topology.Topology) (locations []string) {
	_ = json.Unmarshal(current.Documents[formerRepositoriesKey], &locations) // It fails only for an absent document.
	return locations
}

func editFormerRepositories(editor *topology.Editor, removed string, added ...string) {
	locations := append(slices.DeleteFunc(listFormerRepositories(editor.Topology), func(location string) bool { return location == removed }), added...)
	document, _ := json.Marshal(locations[max(0, len(locations)-maxFormerRepositoryCount):]) // It holds only strings.
	editor.SetDocument(formerRepositoriesKey, document)
}

// recordFormerRepository must precede the change of the repository to nextLocation.
func recordFormerRepository(editor *topology.Editor, nextLocation string) {
	if usesLeases(editor.Topology) && editor.RepositoryURL != nextLocation {
		editFormerRepositories(editor, nextLocation, editor.RepositoryURL)
	}
}

// fenceFormerRepositories reports no failure, because a former repository may be lost for good.
func (c *Coordinator) fenceFormerRepositories(ctx context.Context) {
	var writes sync.WaitGroup
	for _, location := range listFormerRepositories(c.GetTopology()) {
		writes.Go(func() {
			target := c.GetTopology().Edit()
			target.RepositoryURL = location
			if _, err := c.publishFence(ctx, target.Topology); err != nil {
				return
			}
			// After a failure, the next term publishes the fence again.
			_ = c.editTopology(func(editor *topology.Editor) error {
				editFormerRepositories(editor, location)
				return nil
			})
		})
	}
	writes.Wait()
}
