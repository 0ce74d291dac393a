package node

import (
	"context"
	"path/filepath"

	"github.com/lirawell/stillpoint/internal/cluster"
)

// createRepositoryDirectory makes the coordinator create a directory repository, so that listing it
// works before the first snapshot. `stillpoint init` cannot: it may run on another machine or as
// another user.
func (n *Node) createRepositoryDirectory() {
	n.Member.RunAsCoordinator(func(context.Context, *cluster.Coordinator) {
		location := n.Member.GetTopology().RepositoryURL
		if !filepath.IsAbs(location) {
			return
		}
		// The goroutine keeps a hung mount from blocking the end of the coordinator's term.
		go func() {
			if err := n.Environment.CreateRepositoryDirectory(location); err != nil {
				n.Logger.Warn("cannot create the repository directory; snapshots will fail", "error", err)
			}
		}()
	})
}
