package identity

import (
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// Only release 0.2.1 serves legacyOriginMethod. It keeps checkResponse.IsBehind set after its disk was confirmed, until all
// nodes have been up for 30 s, which a waiting node prevents.
var legacyOriginMethod = transport.Method[legacyOriginRequest, uint8]{Name: "rollback.get_origin", IsProbe: true}

type legacyOriginRequest struct {
	// StartNumber is that of the caller's record.
	StartNumber uint64
}

// legacyOriginIntact means that the callee's disk is confirmed, and that the caller has run since their start from copies.
const legacyOriginIntact = 0

// resolveLegacyOrigin clears response.IsBehind if a witness of release 0.2.1 answers askOrigin with legacyOriginIntact.
func (s *start) resolveLegacyOrigin(response checkResponse, askOrigin func(legacyOriginRequest) (uint8, error)) checkResponse {
	if response.IsBehind && !s.peersStoreClaims && s.isRecordRead[s.self] && !s.isBehind {
		origin, err := askOrigin(legacyOriginRequest{StartNumber: s.ownRecord.Start.Number})
		response.IsBehind = err != nil || origin != legacyOriginIntact
	}
	return response
}
