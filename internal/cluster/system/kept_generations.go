package system

import (
	"encoding/json"

	"github.com/lirawell/stillpoint/internal/network/topology"
)

// KeptGenerationsKey holds a JSON array of the replaced generations that the nodes keep. Package restore writes it.
const KeptGenerationsKey = SharedPrefix + "restore-kept-generations"

// HasKeptGenerations reports whether a node without replicas may still have the last copy of data that a restore has replaced.
func HasKeptGenerations(current *topology.Topology) bool {
	var kept []json.RawMessage
	value := current.Documents[KeptGenerationsKey]
	return value != nil && (json.Unmarshal(value, &kept) != nil || len(kept) > 0)
}
