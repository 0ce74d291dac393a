package datadir

import (
	"errors"
	"path/filepath"
)

const seenSequencesName = "seen-sequences"

// ReadTopology returns the topology that the state's node had cached.
func (s QuarantinedState) ReadTopology() ([]byte, error) {
	return ReadChecksummedFile(s.getFileSystem(), filepath.Join(s.Path, topologyName))
}

// ReadFile returns the payload of a file that the state's node had stored with Directory.WriteFile.
func (s QuarantinedState) ReadFile(name string) ([]byte, error) {
	return ReadChecksummedFile(s.getFileSystem(), filepath.Join(s.Path, name))
}

// EraseData deletes the state's log and engine, and keeps what identifies its node.
func (s QuarantinedState) EraseData() error {
	return errors.Join(s.getFileSystem().RemoveAll(filepath.Join(s.Path, logName)), s.getFileSystem().RemoveAll(filepath.Join(s.Path, engineName)))
}

// SaveSeenSequences stores what the state's node knew about its peers' logs.
func (s QuarantinedState) SaveSeenSequences(payload []byte) error {
	return WriteChecksummedFile(s.getFileSystem(), filepath.Join(s.Path, seenSequencesName), payload)
}

// ReadSeenSequences returns the payload of SaveSeenSequences.
func (s QuarantinedState) ReadSeenSequences() ([]byte, error) {
	return ReadChecksummedFile(s.getFileSystem(), filepath.Join(s.Path, seenSequencesName))
}
