package topology

import (
	"encoding/json"
	"slices"
)

const (
	// formerAdminAddressesKey exists only in Topology.Documents. It holds the admin addresses of the last
	// maxFormerAdminAddressCount nodes that have left, oldest first.
	formerAdminAddressesKey    = "shared/former-admin-addresses"
	maxFormerAdminAddressCount = 256
)

// ListFormerAdminAddresses returns the admin addresses of the nodes that have left most recently.
func (t *Topology) ListFormerAdminAddresses() (addresses []string) {
	_ = json.Unmarshal(t.Documents[formerAdminAddressesKey], &addresses) // It fails only for an absent document.
	return addresses
}

func (e *Editor) recordFormerAdminAddress(address string) {
	addresses := append(slices.DeleteFunc(e.ListFormerAdminAddresses(), func(former string) bool { return former == address }), address)
	document, _ := json.Marshal(addresses[max(0, len(addresses)-maxFormerAdminAddressCount):]) // It holds only strings.
	e.SetDocument(formerAdminAddressesKey, document)
}
