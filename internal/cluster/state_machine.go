package cluster

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
)

const commandFormatVersion = 1

// The record keys of the system group.
var (
	termKey     = []byte("c") // the coordinator's term, as a uvarint
	topologyKey = []byte("t") // Topology.EncodeDelta(0)
	versionKey  = []byte("v") // the version of the newest document, as a uvarint
)

// documentPrefix precedes the key of a document. The record holds its version, then its value.
const documentPrefix = "d"

// systemCommand is one atomic change of the system group.
type systemCommand struct {
	FormatVersion int
	// Term is the term of the proposing coordinator. Zero starts a new term.
	Term       uint64
	Conditions []Condition `json:",omitempty"`
	Puts       []Put       `json:",omitempty"`
	Deletes    []string    `json:",omitempty"`
	// Delta must turn the stored topology into the next version, or be the first version.
	Delta []byte `json:",omitempty"`
}

type systemReply struct {
	// Term is the current term, or 0 if the command was fenced off.
	Term uint64
	// ConflictKey is the key of the first condition that failed.
	ConflictKey *string `json:",omitempty"`
}

// systemStateMachine applies commands to the system group.
type systemStateMachine struct {
	// topology is nil until the first coordinator stores it.
	topology *topology.Topology
	publish  func(*topology.Topology)
}

// OpenStateMachine opens the state machine of the system group from its stored state.
func (m *Member) OpenStateMachine(reader storage.Reader) (multiraft.StateMachine, error) {
	return openSystemStateMachine(reader, func(committed *topology.Topology) {
		if version := m.GetTopology().Version; committed.Version > version {
			if err := m.mergeTopology(committed.EncodeDelta(version), nil); err != nil {
				m.fail(fmt.Errorf("merge the system group's topology: %w", err))
			}
		}
	})
}

func openSystemStateMachine(reader storage.Reader, publish func(*topology.Topology)) (*systemStateMachine, error) {
	machine := &systemStateMachine{publish: publish}
	data, isFound, err := reader.Get(topologyKey)
	if isFound {
		machine.topology, err = topology.Decode(data)
	}
	if err != nil {
		return nil, fmt.Errorf("open the system group: %w", err)
	}
	machine.Publish()
	return machine, nil
}

func (s *systemStateMachine) Publish() {
	if s.topology != nil {
		s.publish(s.topology)
	}
}

func (s *systemStateMachine) Apply(writer storage.Writer, entry multiraft.Command) ([]byte, error) {
	var command systemCommand
	if err := json.Unmarshal(entry.Data, &command); err != nil {
		return nil, fmt.Errorf("decode system command at index %d: %w", entry.Index, err)
	}
	if command.FormatVersion != commandFormatVersion {
		return nil, fmt.Errorf("system command at index %d has format version %d, expected %d", entry.Index, command.FormatVersion, commandFormatVersion)
	}
	reply, err := s.applyCommand(writer, command)
	if err != nil {
		return nil, fmt.Errorf("apply system command at index %d: %w", entry.Index, err)
	}
	return json.Marshal(reply)
}

func (s *systemStateMachine) applyCommand(writer storage.Writer, command systemCommand) (systemReply, error) {
	term, err := readCounter(writer, termKey)
	if err != nil || (command.Term != 0 && command.Term != term) {
		return systemReply{}, err
	}
	for _, condition := range command.Conditions {
		document, _, err := getDocument(writer, condition.Key)
		if err != nil || document.Version != condition.Version {
			return systemReply{Term: term, ConflictKey: &condition.Key}, err
		}
	}
	if command.Delta != nil {
		// Only a deposed coordinator sends a delta that does not follow the stored version.
		next, err := s.topology.ApplyDelta(command.Delta)
		if err != nil || next == s.topology {
			return systemReply{}, nil //nolint:nilerr // The command is rejected on every replica alike.
		}
		s.topology = next
		writer.Set(topologyKey, next.EncodeDelta(0))
	}
	if command.Term == 0 {
		term++
		writer.Set(termKey, binary.AppendUvarint(nil, term))
	}
	version, err := readCounter(writer, versionKey)
	if err != nil {
		return systemReply{}, err
	}
	versionBytes := binary.AppendUvarint(nil, version+1)
	writer.Set(versionKey, versionBytes)
	for _, key := range command.Deletes {
		writer.Delete([]byte(documentPrefix + key))
	}
	for _, put := range command.Puts {
		writer.Set([]byte(documentPrefix+put.Key), append(bytes.Clone(versionBytes), put.Value...))
	}
	return systemReply{Term: term}, nil
}

func readCounter(reader storage.Reader, key []byte) (uint64, error) {
	data, _, err := reader.Get(key)
	value, _ := binary.Uvarint(data)
	return value, err
}

func getDocument(reader storage.Reader, key string) (Document, bool, error) {
	record, isFound, err := reader.Get([]byte(documentPrefix + key))
	if !isFound {
		return Document{}, false, err
	}
	return decodeDocument(key, record), true, nil
}

func decodeDocument(key string, record []byte) Document {
	decoder := base.NewDecoder(record)
	return Document{Key: key, Version: decoder.ReadUvarint(), Value: bytes.Clone(decoder.ReadRest())}
}
