package datadir

import "path/filepath"

// ReadTopology returns the topology that the state's node had cached.
func (s QuarantinedState) ReadTopology() ([]byte, error) {
	return readChecksummedFile(filepath.Join(s.Path, topologyName))
}
