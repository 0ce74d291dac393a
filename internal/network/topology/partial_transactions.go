package topology

import (
	"bytes"
	"encoding/json"
	"strconv"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// PartialTransactionsKey names the document of Topology.Documents that exists from a recovery that has left
// partial transactions until the operator confirms their repair.
const PartialTransactionsKey = "shared/partial-transactions"

// EncodePartialTransactions returns that document for the data of generation.
func EncodePartialTransactions(generation base.Generation) []byte {
	return strconv.AppendUint(nil, uint64(generation), 10)
}

// MayHavePartialTransactions reports whether that document exists for the current generation.
func (t *Topology) MayHavePartialTransactions() bool {
	return bytes.Equal(t.Documents[PartialTransactionsKey], EncodePartialTransactions(t.Generation))
}

// UnmarkedCutsKey names the document of Topology.Documents that holds UnmarkedCuts. Only the change to base.ClusterVersion3 writes it.
const UnmarkedCutsKey = "shared/unmarked-cuts"

// UnmarkedCuts describes the cuts that may have partial transactions, but precede base.ClusterVersion3 and so have no mark.
type UnmarkedCuts struct {
	StartTime      time.Time       `json:"start_time"`
	EndTime        time.Time       `json:"end_time"`
	LastGeneration base.Generation `json:"last_generation"`
}

// IsUnmarkedCut reports whether UnmarkedCuts covers the cut with id.
func (t *Topology) IsUnmarkedCut(id string, generation base.Generation, cutTime time.Time) bool {
	var cuts UnmarkedCuts
	_ = json.Unmarshal(t.Documents[UnmarkedCutsKey], &cuts) // It fails only for an absent document.
	return strings.HasPrefix(id, t.ClusterID) && generation <= cuts.LastGeneration && cutTime.After(cuts.StartTime) && cutTime.Before(cuts.EndTime)
}
