package devcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// DescriptionFileName is the file in a cluster's directory that holds its Description.
	DescriptionFileName = "cluster.json"
	layoutFileName      = "layout.json"
	layoutVersion       = 1
)

// layout is what a directory must remember in order to be reopened. It is separate from
// cluster.json, whose appearance signals that the cluster serves.
type layout struct {
	Version       int    `json:"version"`
	NodeCount     int    `json:"node_count"`
	ShardCount    int    `json:"shard_count"`
	BasePort      int    `json:"base_port"`
	Repository    string `json:"repository,omitempty"`
	IsInitialized bool   `json:"is_initialized"`
}

// Description is the content of cluster.json.
type Description struct {
	Repository string            `json:"repository"`
	Nodes      []NodeDescription `json:"nodes"`
}

// NodeDescription is one node in cluster.json.
type NodeDescription struct {
	ID            base.NodeID `json:"id"`
	ProcessID     int         `json:"pid"`
	ClientAddress string      `json:"client_address"`
	PeerAddress   string      `json:"peer_address"`
	AdminAddress  string      `json:"admin_address"`
	DataDirectory string      `json:"data_dir"`
	Command       []string    `json:"command"`
}

// HasCluster reports whether directory holds a cluster that Start would reopen.
func HasCluster(directory string) bool {
	var stored layout
	return readJSONFile(filepath.Join(directory, layoutFileName), &stored) == nil && stored.IsInitialized
}

// prepareLayout merges the options with the stored layout, reserves the ports and stores the result.
func (c *Cluster) prepareLayout() (result layout, err error) {
	options := &c.options
	path := filepath.Join(c.Directory, layoutFileName)
	if options.Repository != "" && !strings.Contains(options.Repository, "://") {
		options.Repository, err = filepath.Abs(options.Repository)
		if err != nil {
			return result, err
		}
	}
	if err := readJSONFile(path, &result); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return result, err
	}
	defaultRepository := filepath.Join(c.Directory, "repository")
	if result.IsInitialized {
		if result.Version != layoutVersion {
			return result, fmt.Errorf("%s has version %d, expected %d", path, result.Version, layoutVersion)
		}
		err := errors.Join(
			adoptSetting("node count", &options.NodeCount, result.NodeCount),
			adoptSetting("shard count", &options.ShardCount, result.ShardCount),
			adoptSetting("base port", &options.BasePort, result.BasePort),
			adoptSetting("repository", &options.Repository, cmp.Or(result.Repository, defaultRepository)))
		if err != nil {
			return result, fmt.Errorf("cannot reopen %s with other settings; omit them or use a new directory: %w", c.Directory, err)
		}
	}
	if options.NodeCount < 1 || options.ShardCount < 1 || options.ShardCount > base.SlotCount {
		return result, fmt.Errorf("node count %d must be at least 1, and shard count %d between 1 and %d", options.NodeCount, options.ShardCount, base.SlotCount)
	}
	if options.ReplicaCount == 0 {
		options.ReplicaCount = 3
		if options.NodeCount < 3 {
			options.ReplicaCount = 1
		}
	}
	options.BasePort, err = c.reservePorts(options.BasePort, options.NodeCount*portsPerNode)
	if err != nil {
		return result, err
	}
	c.Repository = cmp.Or(options.Repository, defaultRepository)
	result = layout{layoutVersion, options.NodeCount, options.ShardCount, options.BasePort, options.Repository, result.IsInitialized}
	if err := os.MkdirAll(c.Directory, 0o700); err != nil {
		return result, err
	}
	if err := os.Remove(filepath.Join(c.Directory, DescriptionFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return result, err
	}
	return result, writeJSONFile(path, result)
}

// adoptSetting sets *requested to stored, unless it is set to a different value.
func adoptSetting[T comparable](name string, requested *T, stored T) error {
	if cmp.Or(*requested, stored) != stored {
		return fmt.Errorf("%s is %v, but the existing cluster has %v", name, *requested, stored)
	}
	*requested = stored
	return nil
}

// WriteDescription atomically replaces cluster.json with the current node ids and process ids.
func (c *Cluster) WriteDescription() error {
	description := Description{Repository: c.Repository}
	for _, node := range c.Nodes() {
		description.Nodes = append(description.Nodes, NodeDescription{
			node.ID(), node.ProcessID(), node.ClientAddress, node.PeerAddress, node.AdminAddress, node.DataDirectory, node.Command})
	}
	return writeJSONFile(filepath.Join(c.Directory, DescriptionFileName), description)
}

// ReadDescription reads the cluster.json in directory.
func ReadDescription(directory string) (description Description, err error) {
	err = readJSONFile(filepath.Join(directory, DescriptionFileName), &description)
	return description, err
}

func readJSONFile[T layout | Description](path string, document *T) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, document); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

func writeJSONFile[T layout | Description](path string, document T) error {
	data, err := json.MarshalIndent(document, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", append(data, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
