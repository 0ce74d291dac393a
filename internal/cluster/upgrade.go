package cluster

import (
	"net/http"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// FinalizeRequest is the request of FinalizeRoute.
type FinalizeRequest struct {
	ClusterVersion base.ClusterVersion `json:"cluster_version"`
}

// FinalizeRoute raises the cluster version.
var FinalizeRoute = admin.Route[FinalizeRequest, admin.Empty]{
	Method: http.MethodPost, Path: "/v1/upgrade/finalize", Role: auth.RoleAdmin, RunsOnCoordinator: true, IsIdempotent: true,
	RequiredFields: []string{"cluster_version"},
}

// findCommonVersion returns the highest cluster version that every node supported when it last ran.
func findCommonVersion(current *topology.Topology) base.ClusterVersion {
	version := base.MaxClusterVersion
	for version > current.ClusterVersion && len(listOutdatedNodes(current, version)) > 0 {
		version--
	}
	return version
}

// listOutdatedNodes returns the nodes that do not support version, except those that will not return.
func listOutdatedNodes(current *topology.Topology, version base.ClusterVersion) (ids []base.NodeID) {
	for _, node := range current.Nodes {
		if node.MaxClusterVersion < version && (!node.IsDown || !node.Mode.IsLeaving()) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func raiseClusterVersion(editor *topology.Editor, version base.ClusterVersion) error {
	if version <= editor.ClusterVersion {
		return nil
	}
	if outdated := listOutdatedNodes(editor.Topology, version); len(outdated) > 0 {
		return newInvalidRequestError("nodes %v do not support cluster version %d; upgrade or remove them first", outdated, version)
	}
	editor.ClusterVersion, editor.IsChanged = version, true
	return version.CheckSupport()
}
