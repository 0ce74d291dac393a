package main

import (
	"fmt"
	"os/user"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// minSilence is how long a cluster must not have written to count as gone. It exceeds the default
// interval of snapshots.
const minSilence = 2 * time.Hour

const retiredClusterHelp = `

The command needs no cluster, and is only for one that no longer exists. If the cluster does still run, it
continues under a new id with a full copy, and no longer manages its earlier snapshots.`

func init() {
	groupDescriptions["repository"] = "Hold and delete the snapshots of a cluster that no longer exists"
}

// retiredClusterFlags are the settings with which a command decides in place of a cluster.
type retiredClusterFlags struct {
	*repositoryFlags
	isForced bool
}

func addRetiredClusterFlags(command *cobra.Command) *retiredClusterFlags {
	f := &retiredClusterFlags{repositoryFlags: addRepositoryFlags(command)}
	command.Flags().StringVar(&f.keyFiles.SigningKeyFile, "signing-key-file", "", "`file` with the Ed25519 key that signs the record; required if the cluster signed")
	command.Flags().BoolVar(&f.isForced, "force", false, fmt.Sprintf("act even if the cluster has written within the last %.0f hours", minSilence.Hours()))
	return f
}

// openCluster opens the cluster of the first of selectors that is an id, or else the source cluster.
func (f *retiredClusterFlags) openCluster(command *cobra.Command, source *repository.Repository, selectors []string) (*repository.RetiredCluster, error) {
	clusterID := f.sourceCluster
	for _, selector := range selectors {
		if owner, _, err := repository.ParseID(selector); err == nil && clusterID == "" {
			clusterID = owner
		}
	}
	clusterID, err := repository.NewSelector(source).ResolveCluster(command.Context(), clusterID)
	if err != nil {
		return nil, err
	}
	userName := "local"
	if current, err := user.Current(); err == nil {
		userName += ":" + current.Username
	}
	// Servers that share the directory could not use the files and subdirectories of root.
	if directory := repository.GetClustersDirectory(f.location); directory != "" {
		if err := datadir.SwitchToOwner(directory); err != nil {
			return nil, err
		}
	}
	return repository.OpenRetiredCluster(command.Context(), source, clusterID, userName)
}

func (f *retiredClusterFlags) checkSilence(cluster *repository.RetiredCluster) error {
	if silence := time.Since(cluster.LastActivityTime); silence < minSilence && !f.isForced {
		return fmt.Errorf("cluster %s wrote to the repository %s ago and may still run; use `stillpoint snapshot` with --admin, or give --force if it is gone",
			cluster.ID, silence.Round(time.Second))
	}
	return nil
}
