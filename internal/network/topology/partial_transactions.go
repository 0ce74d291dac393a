package topology

import (
	"bytes"
	"strconv"

	"github.com/lirawell/stillpoint/internal/base"
)

// PartialTransactionsKey names the document of Topology.Documents that exists from a recovery that has left
// partial transactions until the operator confirms their repair. It needs base.ClusterVersion3.
const PartialTransactionsKey = "shared/partial-transactions"

// EncodePartialTransactions returns that document for the data of generation.
func EncodePartialTransactions(generation base.Generation) []byte {
	return strconv.AppendUint(nil, uint64(generation), 10)
}

// MayHavePartialTransactions reports whether that document exists for the current generation.
func (t *Topology) MayHavePartialTransactions() bool {
	return bytes.Equal(t.Documents[PartialTransactionsKey], EncodePartialTransactions(t.Generation))
}
