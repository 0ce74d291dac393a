package rollback

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

type sequenceLog struct {
	Log
	sequences map[base.NodeID]uint64
}

func (l sequenceLog) ListSeenSequences() map[base.NodeID]uint64 { return l.sequences }

// forkedCluster has only quarantined states of fork 9.
type forkedCluster struct{ Cluster }

func (forkedCluster) ReadForkID(datadir.QuarantinedState) (uint64, bool) { return 9, true }

func TestQuarantinedStateAnswersOnlyWithEvidence(t *testing.T) {
	directory, err := datadir.Lock(t.TempDir())
	must(t, err)
	defer func() { must(t, directory.Close()) }()
	identity, err := directory.LoadIdentity()
	must(t, err)
	checker, request := Checker{Directory: directory, Cluster: forkedCluster{}}, quarantineRequest{Token: identity.Token, Node: 2, ForkID: 10}
	if _, err := checker.handleQuarantineCheck(t.Context(), 0, request); !errors.Is(err, errNotQuarantined) {
		t.Errorf("error before the quarantine = %v, expected %v", err, errNotQuarantined)
	}
	path, err := directory.Quarantine()
	must(t, err)
	if _, err := checker.handleQuarantineCheck(t.Context(), 0, request); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error without evidence = %v, expected %v", err, fs.ErrNotExist)
	}
	must(t, SaveEvidence(datadir.QuarantinedState{Path: path}, sequenceLog{sequences: map[base.NodeID]uint64{2: 77, 3: 5}}))
	if sequence, err := checker.handleQuarantineCheck(t.Context(), 0, request); err != nil || sequence != 77 {
		t.Errorf("sequence = %d with error %v, expected 77", sequence, err)
	}
	request.ForkID = 0
	if _, err := checker.handleQuarantineCheck(t.Context(), 0, request); !errors.Is(err, errNotQuarantined) {
		t.Errorf("error for a caller of an earlier fork = %v, expected %v", err, errNotQuarantined)
	}
}
