package kv

import "github.com/lirawell/stillpoint/internal/base"

// commandVersion3 has the encoding of commandVersion. It selects the rules that release 0.2.0 does not
// have, for the command and for the waiters that it resumes. Stored records keep commandVersion.
const commandVersion3 = 3

// SetCommandVersion gives an encoded command the highest version that clusterVersion allows, and returns it.
func SetCommandVersion(command []byte, clusterVersion base.ClusterVersion) []byte {
	if clusterVersion >= base.ClusterVersion3 {
		command[0] = commandVersion3
	}
	return command
}

// getClusterVersion returns the version that bounds what this node may propose.
func (s *Service) getClusterVersion() base.ClusterVersion {
	if s.config.GetClusterVersion == nil {
		return base.MinClusterVersion
	}
	return s.config.GetClusterVersion()
}
