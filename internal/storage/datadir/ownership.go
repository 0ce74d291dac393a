package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/lirawell/stillpoint/internal/base"
)

// ownerName is a file in the log's and the engine's directory, which can be mounted or linked separately.
const ownerName = "OWNER"

const ownerFormat = "the node with token %s of cluster %s"

func describeOwner(identity Identity) string {
	return fmt.Sprintf(ownerFormat, identity.Token, identity.ClusterID)
}

// ReadOwnerToken returns the token that the state's engine or log names, or "" if neither is readable.
func (s QuarantinedState) ReadOwnerToken() string {
	for _, name := range [...]string{engineName, logName} {
		var token, clusterID string
		owner, _ := ReadChecksummedFile(s.getFileSystem(), filepath.Join(s.Path, name, ownerName)) // Parsing then fails too.
		if _, err := fmt.Sscanf(string(owner), ownerFormat, &token, &clusterID); err == nil {
			return token
		}
	}
	return ""
}

// Bind records that the existing log and engine belong to identity, and raises its format version.
// It does nothing before the node has joined a cluster.
func (d *Directory) Bind(identity Identity) error {
	if identity.ClusterID == "" {
		return nil
	}
	for _, name := range [...]string{logName, engineName} {
		_, err := d.ReadFile(filepath.Join(name, ownerName))
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, base.ErrCorrupt) {
			err = d.WriteFile(filepath.Join(name, ownerName), []byte(describeOwner(identity)))
		}
		if err != nil {
			return err
		}
	}
	if identity.FormatVersion >= formatVersion {
		return nil
	}
	identity.FormatVersion = formatVersion
	return d.SaveIdentity(identity)
}

func (d *Directory) checkOwnerFiles(identity Identity) error {
	for _, name := range [...]string{logName, engineName} {
		if owner, err := d.ReadFile(filepath.Join(name, ownerName)); err == nil && string(owner) != describeOwner(identity) {
			return fmt.Errorf("%s belongs to %s, but this is %s; put the node's own directory there", d.GetPath(name), owner, describeOwner(identity))
		}
	}
	return nil
}

// findOwningAccount returns the owner of the node's state, or of its directory if that has none yet.
func findOwningAccount(path string) *syscall.Stat_t {
	var status syscall.Stat_t
	if syscall.Stat(filepath.Join(path, currentName, identityName), &status) != nil && syscall.Stat(path, &status) != nil {
		return nil
	}
	return &status
}

// SwitchToOwner makes a process that runs as root continue as the user who owns the state at path,
// so that the files which it creates there stay usable.
func SwitchToOwner(path string) error {
	owner := findOwningAccount(path)
	if owner == nil || os.Geteuid() != 0 || owner.Uid == 0 {
		return nil
	}
	if err := errors.Join(syscall.Setgroups(nil), syscall.Setgid(int(owner.Gid)), syscall.Setuid(int(owner.Uid))); err != nil {
		return fmt.Errorf("switch to user %d, who owns %s: %w", owner.Uid, path, err)
	}
	return nil
}
