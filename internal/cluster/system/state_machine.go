package system

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
)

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
	// FormatVersion is the cluster version under which the command was proposed.
	FormatVersion int
	// Term is the term of the proposing coordinator. Zero starts a new term.
	Term uint64
	// MinTerm is the lowest number of a new term.
	MinTerm    uint64      `json:",omitempty"`
	Conditions []Condition `json:",omitempty"`
	Puts       []Put       `json:",omitempty"`
	Deletes    []string    `json:",omitempty"`
	// Delta must turn the stored topology into the next version, or be the first version.
	Delta []byte `json:",omitempty"`
	// ForkClusterID is set if Delta is the first one of a fork.
	ForkClusterID string `json:",omitempty"`
}

// decodeSystemCommand refuses what it cannot interpret, because other replicas may apply it. The log
// has verified the checksum, so that is never damage.
func decodeSystemCommand(data []byte) (command systemCommand, err error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&command); err != nil {
		return command, fmt.Errorf("%w: %w", err, base.ErrUnknownVersion)
	}
	if command.FormatVersion < 1 || command.FormatVersion > int(base.MaxClusterVersion) {
		return command, fmt.Errorf("format version is %d, expected 1 to %d: %w", command.FormatVersion, base.MaxClusterVersion, base.ErrUnknownVersion)
	}
	return command, nil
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
func (n *Node) OpenStateMachine(reader storage.Reader) (multiraft.StateMachine, error) {
	return openSystemStateMachine(reader, func(committed *topology.Topology) {
		if version := n.GetTopology().Version; committed.Version > version {
			if err := n.MergeTopology(committed.ConvertToFork(n.GetTopology().ClusterID).EncodeDelta(version), nil); err != nil {
				n.Fail(fmt.Errorf("merge the system group's topology: %w", err))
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
	command, err := decodeSystemCommand(entry.Data)
	if err != nil {
		return nil, fmt.Errorf("decode system command at index %d: %w", entry.Index, err)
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
		previous := s.topology.ConvertToFork(command.ForkClusterID)
		next, err := previous.ApplyDelta(command.Delta)
		if errors.Is(err, topology.ErrDeltaGap) || err == nil && next == previous {
			return systemReply{}, nil
		}
		if err != nil {
			return systemReply{}, err
		}
		s.topology = next
		writer.Set(topologyKey, next.EncodeDelta(0))
	}
	if command.Term == 0 {
		term = max(term+1, command.MinTerm)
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
