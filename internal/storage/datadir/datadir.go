// Package datadir manages a node's data directory: its lock, its identity, the cached topology,
// and the quarantine of state that must not be used.
//
//	LOCK                  held by the running server
//	current/identity      format version, join token, cluster id and deployment name
//	current/claims        the last start of this node and of its peers
//	current/origin*       tells the original files from a copy
//	current/topology      cached topology; present once the node has joined
//	current/log, engine   Raft log and storage engine, each with a file that names its owner
//	damaged/              readable keys and tables of damaged replicas that a shard recovery replaced
//	replaced/             keys of replicas whose shard had no majority when a restore replaced it
//	quarantine/TIME/      a former current/, kept until its shards are rebuilt
package datadir

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/durable"
)

const (
	// Version 2 has the fields of version 1. It keeps release 0.1 from opening the directory.
	formatVersion = 2
	// forkFormatVersion keeps the releases that would ignore Identity.ForkClusterID from opening the directory.
	forkFormatVersion = 3

	currentName    = "current"
	quarantineName = "quarantine"
	identityName   = "identity"
	topologyName   = "topology"
	logName        = "log"
	engineName     = "engine"
)

// Identity is what a data directory records about its node.
type Identity struct {
	FormatVersion int `json:"format_version"`
	// Token is random, and names this directory's node in the topology.
	Token string `json:"token"`
	// ClusterID is set once the node's storage exists. From then on, a missing file is damage.
	ClusterID string `json:"cluster_id,omitempty"`
	// HasLog is set once the Raft log has a durable frame. From then on, an empty log is damage.
	HasLog bool `json:"has_log,omitempty"`
	// Divergence is set when the node has writes that its cluster lost. It describes the evidence.
	Divergence string `json:"divergence,omitempty"`
	// IsRemoved is set when an operator has removed the node from its cluster.
	IsRemoved bool `json:"is_removed,omitempty"`
	// DeploymentName is the only name under which a server may use the directory, unless AcceptsAnyName is set.
	DeploymentName string `json:"deployment_name,omitempty"`
	AcceptsAnyName bool   `json:"accepts_any_name,omitempty"`
	// ForkClusterID is set by `node fork`. It replaces ClusterID, which the log and the engine still name.
	ForkClusterID string `json:"fork_cluster_id,omitempty"`
}

// GetClusterID returns the cluster to which the node belongs, or "" if its storage does not exist yet.
func (i Identity) GetClusterID() string { return cmp.Or(i.ForkClusterID, i.ClusterID) }

// Directory is a locked data directory.
type Directory struct {
	path       string
	statePath  string
	lockFile   vfs.File
	fileSystem vfs.FS
}

// Lock creates the directory at path if necessary and locks it against other processes.
func Lock(path string) (*Directory, error) { return LockOn(vfs.Default, path) }

// LockOn is Lock for a directory on fileSystem.
func LockOn(fileSystem vfs.FS, path string) (*Directory, error) {
	if owner := findOwningAccount(path); owner != nil && os.Geteuid() == 0 && owner.Uid != 0 {
		return nil, fmt.Errorf("the data directory %s belongs to user %d, who could not use files that root creates; run the server as that user", path, owner.Uid)
	}
	if err := durable.CreateDirectory(fileSystem, path); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	lockFile, err := fileSystem.OpenReadWrite(filepath.Join(path, "LOCK"), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("lock data directory: %w", err)
	}
	if err := syscall.Flock(int(lockFile.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil && lockFile.Fd() != vfs.InvalidFd {
		_ = lockFile.Close()
		return nil, fmt.Errorf("lock data directory %s: another server is using it: %w", path, err)
	}
	return &Directory{path: path, statePath: GetStatePath(path, ""), lockFile: lockFile, fileSystem: fileSystem}, nil
}

// LockExisting is Lock for a directory that must already hold a node's complete state.
func LockExisting(path string) (*Directory, Identity, error) {
	return lockState(path, GetStatePath(path, ""))
}

// LockForReading is LockExisting, except that path may also be a state that was quarantined or moved aside.
func LockForReading(path string) (*Directory, Identity, error) {
	resolved, _ := filepath.EvalSymlinks(path) // LockExisting reports a missing path.
	resolved, _ = filepath.Abs(resolved)
	if _, err := os.Stat(filepath.Join(path, identityName)); err != nil {
		return LockExisting(path)
	}
	if filepath.Base(resolved) == currentName { // A server locks the parent.
		return LockExisting(filepath.Dir(resolved))
	}
	return lockState(path, path)
}

func lockState(path, statePath string) (*Directory, Identity, error) {
	if _, err := os.Stat(filepath.Join(statePath, identityName)); err != nil {
		return nil, Identity{}, fmt.Errorf("%s is not a data directory: %w", path, err)
	}
	directory, err := Lock(path)
	if err != nil {
		return nil, Identity{}, err
	}
	directory.statePath = statePath
	identity, err := directory.LoadIdentity()
	if err != nil {
		return nil, identity, errors.Join(err, directory.Close())
	}
	return directory, identity, nil
}

// Close releases the lock.
func (d *Directory) Close() error { return d.lockFile.Close() }

// GetFileSystem returns the file system through which every file of the directory is accessed.
func (d *Directory) GetFileSystem() vfs.FS { return d.fileSystem }

// GetRootPath returns the path that was locked.
func (d *Directory) GetRootPath() string { return d.path }

// GetPath returns the path of name inside the node's current state, which Quarantine moves as a whole.
func (d *Directory) GetPath(name string) string { return filepath.Join(d.statePath, name) }

// GetStatePath is GetPath for a data directory that another process may have locked.
func GetStatePath(path, name string) string { return filepath.Join(path, currentName, name) }

// GetLogPath returns the directory of the Raft log.
func (d *Directory) GetLogPath() string { return d.GetPath(logName) }

// GetEnginePath returns the directory of the storage engine.
func (d *Directory) GetEnginePath() string { return d.GetPath(engineName) }

// LoadIdentity returns the stored identity, creating one in a new directory. The error wraps
// base.ErrCorrupt if the identity is damaged or part of the node's state is missing.
func (d *Directory) LoadIdentity() (Identity, error) {
	identity, err := readIdentity(d.fileSystem, d.GetPath(identityName))
	isNew := errors.Is(err, fs.ErrNotExist)
	if err != nil && !isNew {
		return identity, err
	}
	for _, name := range [...]string{topologyName, logName, engineName} {
		_, err := d.fileSystem.Stat(d.GetPath(name))
		if isNew && err == nil {
			return identity, fmt.Errorf("%s is missing: %w", d.GetPath(identityName), base.ErrCorrupt)
		}
		if identity.ClusterID != "" && errors.Is(err, fs.ErrNotExist) {
			return identity, fmt.Errorf("%s is missing: %w", d.GetPath(name), base.ErrCorrupt)
		}
	}
	if !isNew {
		return identity, d.checkOwnerFiles(identity)
	}
	identity = Identity{FormatVersion: formatVersion, Token: rand.Text()}
	if err := d.fileSystem.MkdirAll(d.GetPath(""), 0o700); err != nil {
		return identity, err
	}
	return identity, errors.Join(d.SaveIdentity(identity), d.syncDirectory(d.path), d.syncDirectory(filepath.Join(d.path, "..")))
}

func readIdentity(fileSystem vfs.FS, path string) (Identity, error) {
	payload, err := ReadChecksummedFile(fileSystem, path)
	if err != nil {
		return Identity{}, err
	}
	var identity Identity
	if err := json.Unmarshal(payload, &identity); err != nil {
		return Identity{}, fmt.Errorf("decode %s: %w", path, err)
	}
	if identity.FormatVersion < 1 || identity.FormatVersion > forkFormatVersion {
		return Identity{}, fmt.Errorf("%s has format version %d and this program supports version %d: %w",
			path, identity.FormatVersion, forkFormatVersion, base.ErrUnknownVersion)
	}
	return identity, nil
}

// SaveIdentity durably replaces the stored identity.
func (d *Directory) SaveIdentity(identity Identity) error {
	if identity.ForkClusterID != "" {
		identity.FormatVersion = forkFormatVersion
	}
	payload, err := json.Marshal(identity)
	if err != nil {
		return err
	}
	return WriteChecksummedFile(d.fileSystem, d.GetPath(identityName), payload)
}

// ReadTopology returns the payload last given to SaveTopology, or nil if there is none.
func (d *Directory) ReadTopology() ([]byte, error) {
	payload, err := ReadChecksummedFile(d.fileSystem, d.GetPath(topologyName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return payload, err
}

// SaveTopology durably replaces the cached topology. Calls must not be concurrent.
func (d *Directory) SaveTopology(payload []byte) error {
	return WriteChecksummedFile(d.fileSystem, d.GetPath(topologyName), payload)
}

// Quarantine atomically moves the node's state aside, and returns its new path. The next
// LoadIdentity creates a new identity.
func (d *Directory) Quarantine() (string, error) {
	parent := filepath.Join(d.path, quarantineName)
	if err := d.fileSystem.MkdirAll(parent, 0o700); err != nil {
		return "", err
	}
	path := filepath.Join(parent, time.Now().UTC().Format("20060102T150405.000000000Z"))
	if err := d.fileSystem.Rename(d.GetPath(""), path); err != nil {
		return "", err
	}
	return path, errors.Join(d.syncDirectory(parent), d.syncDirectory(d.path))
}

// QuarantinedState is one result of Quarantine.
type QuarantinedState struct {
	Path string
	// Identity is zero if it is unreadable.
	Identity Identity
	// fileSystem is nil for that of the operating system.
	fileSystem vfs.FS
}

// GetStateAt returns the state at path on the directory's file system, without reading its identity.
func (d *Directory) GetStateAt(path string) QuarantinedState {
	return QuarantinedState{Path: path, fileSystem: d.fileSystem}
}

func (s QuarantinedState) getFileSystem() vfs.FS { return cmp.Or(s.fileSystem, vfs.Default) }

// ListQuarantine returns the quarantined states.
func (d *Directory) ListQuarantine() ([]QuarantinedState, error) {
	names, err := durable.ListSorted(d.fileSystem, filepath.Join(d.path, quarantineName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	states := make([]QuarantinedState, len(names))
	for index, name := range names {
		states[index] = d.GetStateAt(filepath.Join(d.path, quarantineName, name))
		states[index].Identity, _ = readIdentity(d.fileSystem, filepath.Join(states[index].Path, identityName))
	}
	return states, nil
}
