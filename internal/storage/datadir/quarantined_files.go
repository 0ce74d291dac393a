package datadir

import "path/filepath"

const seenSequencesName = "seen-sequences"

// ReadTopology returns the topology that the state's node had cached.
func (s QuarantinedState) ReadTopology() ([]byte, error) {
	return readChecksummedFile(filepath.Join(s.Path, topologyName))
}

// SaveSeenSequences stores what the state's node knew about its peers' logs.
func (s QuarantinedState) SaveSeenSequences(payload []byte) error {
	return writeChecksummedFile(filepath.Join(s.Path, seenSequencesName), payload)
}

// ReadSeenSequences returns the payload of SaveSeenSequences.
func (s QuarantinedState) ReadSeenSequences() ([]byte, error) {
	return readChecksummedFile(filepath.Join(s.Path, seenSequencesName))
}
