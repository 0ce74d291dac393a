package kv

import "github.com/lirawell/stillpoint/internal/base"

// The versions of proposed commands. They have the encoding of commandVersion, which logs of release 0.2 contain.
// A version selects the rules for the command and for the waiters that it resumes.
const (
	commandVersion3 = 3
	// commandVersion4 stores votes in pages, and allows CompressCommand.
	commandVersion4 = 4
)

func isKnownCommandVersion(version byte) bool {
	return version >= commandVersion && version <= commandVersion4
}

// SetCommandVersion gives an encoded command the version in which any cluster can propose it, and returns it.
func SetCommandVersion(command []byte) []byte {
	command[0] = commandVersion3
	return command
}

// SetNewestCommandVersion is SetCommandVersion with the newest version that clusterVersion supports.
func SetNewestCommandVersion(command []byte, clusterVersion base.ClusterVersion) []byte {
	if !clusterVersion.Supports(base.FeatureCompactTransactions) {
		return SetCommandVersion(command)
	}
	command[0] = commandVersion4
	return command
}
