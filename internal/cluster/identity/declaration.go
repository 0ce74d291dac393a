package identity

import (
	"cmp"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// acceptanceName is the file with which an operator ends the wait for witnesses.
const acceptanceName = "accepted"

// ErrOtherDeployment means that the data directory was last used under another deployment name.
var ErrOtherDeployment = errors.New("the data directory belongs to another deployment")

// CheckName returns ErrOtherDeployment unless the server that config describes may use its data directory. It
// changes nothing, and judges even a damaged directory by what is readable, so that no copy is quarantined and rejoins.
func CheckName(config system.Config, stored datadir.Identity) error {
	storedName := stored.DeploymentName
	// Releases before 0.3 have stored no name. That of a server which has not joined binds nothing.
	if storedName == "" || stored.ClusterID == "" {
		cached, self, _ := system.ReadCachedTopology(config.Directory, stored) // Guard.LoadState reports the error.
		if self == 0 {
			return nil
		}
		storedName = cmp.Or(storedName, cached.GetNode(self).PeerAddress)
	}
	name := config.GetDeploymentName()
	if stored.FormatVersion == 0 {
		name = config.Endpoint.PeerAddress // The identity is unreadable, so only the addresses can be compared.
	}
	if name == storedName || stored.AcceptsAnyName {
		return nil
	}
	path := config.Directory.GetRootPath()
	return fmt.Errorf("%w: it was last used as %q, and this server is %q (--deployment-name, or else the advertised peer address); "+
		"if the node has moved or was renamed, and runs nowhere else, run `stillpoint node adopt --data-dir %s`; "+
		"if the directory is a copy, run `stillpoint node fork --data-dir %[4]s`", ErrOtherDeployment, storedName, name, path)
}

// storeName must follow CheckName.
func storeName(node *system.Node) error {
	name := node.Config.GetDeploymentName()
	if node.Identity.DeploymentName == name && !node.Identity.AcceptsAnyName {
		return nil
	}
	return node.UpdateIdentity(func(stored *datadir.Identity) { setName(stored, name) })
}

func setName(stored *datadir.Identity, name string) {
	stored.DeploymentName, stored.AcceptsAnyName = name, name == ""
}

// Adopt lets the node of directory continue under name. If that is empty, it takes the name of its next start.
func Adopt(directory *datadir.Directory, name string) error {
	stored, err := directory.LoadIdentity()
	if err != nil {
		return err
	}
	setName(&stored, name)
	return directory.SaveIdentity(stored)
}

// Fork makes directory part of another cluster, which has no repository and knows no address of the original. name is
// that of Adopt. The returned id depends only on the original's and on label, so the copies of all nodes agree on it.
func Fork(directory *datadir.Directory, name, label string) (clusterID string, err error) {
	stored, err := directory.LoadIdentity()
	if err != nil {
		return "", err
	}
	if stored.IsRemoved {
		return "", system.ErrRemoved
	}
	if stored.ClusterID == "" {
		return "", system.ErrNotInitialized
	}
	// The cached topology keeps the original's id until the fork starts, so a repeated call gives the same result.
	data, err := directory.ReadTopology()
	if err != nil {
		return "", err
	}
	original, err := system.DecodeTopology(data)
	if err != nil {
		return "", err
	}
	if site.ReadState(original).HasStandbyData() {
		return "", fmt.Errorf("cluster %s is a standby, or a detached one, so its shards may be between two cuts; restore one of its snapshots into a new cluster instead", original.ClusterID)
	}
	if err := rollback.MarkAsCopy(directory); err != nil {
		return "", err
	}
	digest := sha256.Sum256([]byte(original.ClusterID + "/" + label))
	stored.ForkClusterID = strings.ToLower(base32.StdEncoding.EncodeToString(digest[:])[:system.ClusterIDLength])
	setName(&stored, name)
	return stored.ForkClusterID, directory.SaveIdentity(stored)
}

// AcceptDisk makes the server on the data directory at path stop waiting for witnesses: now if it
// is waiting, or else at its next start. A peer that answers can still prove the disk outdated.
func AcceptDisk(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.Create(datadir.GetStatePath(path, acceptanceName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("accept the data directory %s: %w", path, err)
	}
	return file.Close()
}

func hasAcceptance(directory *datadir.Directory) bool {
	_, err := directory.GetFileSystem().Stat(directory.GetPath(acceptanceName))
	return err == nil
}

func discardAcceptance(directory *datadir.Directory) {
	if hasAcceptance(directory) {
		_ = directory.GetFileSystem().Remove(directory.GetPath(acceptanceName)) // The next call repeats it.
	}
}
