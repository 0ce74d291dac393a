package system

import (
	"encoding/json"
	"slices"

	"github.com/lirawell/stillpoint/internal/network/topology"
)

// A node that has missed a change of repository would never see a later fence. So the topology lists each
// former repository until it has a fence.
const (
	formerRepositoriesKey    = SharedPrefix + "former-repositories"
	maxFormerRepositoryCount = 4
)

// ListFormerRepositories returns the former repositories that have no fence yet.
func ListFormerRepositories(current *topology.Topology) (locations []string) {
	_ = json.Unmarshal(current.Documents[formerRepositoriesKey], &locations) // It fails only for an absent document.
	return locations
}

// EditFormerRepositories changes the result of ListFormerRepositories, which keeps the newest maxFormerRepositoryCount.
func EditFormerRepositories(editor *topology.Editor, removed string, added ...string) {
	locations := append(slices.DeleteFunc(ListFormerRepositories(editor.Topology), func(location string) bool { return location == removed }), added...)
	document, _ := json.Marshal(locations[max(0, len(locations)-maxFormerRepositoryCount):]) // It holds only strings.
	editor.SetDocument(formerRepositoriesKey, document)
}

// recordFormerRepository must precede the change of the repository to nextLocation.
func recordFormerRepository(editor *topology.Editor, nextLocation string) {
	if editor.RepositoryURL != nextLocation {
		EditFormerRepositories(editor, nextLocation, editor.RepositoryURL)
	}
}
