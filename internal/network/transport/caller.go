package transport

import (
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
)

// Credentials tell a node from others with the same cluster id and node id. They follow the method in a handshake, in the
// encoding of release 0.2.1, which sends no Token. Release 0.3.0 neither sends nor reads them.
type Credentials struct {
	// Address is the advertised peer address.
	Address string
	// ForkID is the result of topology.Topology.GetForkID.
	ForkID uint64
	// Token identifies the data directory.
	Token string
	// Timeline is the result of topology.Topology.GetTimeline. PreparedTimelines has those that the node may enter next,
	// separated by spaces. Releases up to 0.3.1 neither send nor read them.
	Timeline, PreparedTimelines string
}

// Caller describes a handshake of a node that has this node's cluster id.
type Caller struct {
	Credentials
	Node base.NodeID
	// IsAddressCall is set for Method.CallAddress, whose caller may not list this node.
	IsAddressCall bool
	// CarriesData is set for a lane or a stream.
	CarriesData bool
}

func (c Credentials) appendTo(body []byte) []byte {
	if c.Address == "" {
		return body
	}
	body = base.AppendBytes(body, []byte(c.Address))
	if c.ForkID == 0 {
		body = append(body, 0)
	} else {
		body = binary.AppendUvarint(append(body, 1), c.ForkID)
	}
	for _, text := range [...]string{c.Token, c.Timeline, c.PreparedTimelines} {
		body = base.AppendBytes(body, []byte(text))
	}
	return body
}

func readCredentials(decoder *base.Decoder) (credentials Credentials) {
	if decoder.Len() > 0 {
		credentials.Address = string(decoder.ReadBytes())
	}
	if decoder.Len() > 0 && decoder.ReadUint8() == 1 && decoder.Len() > 0 {
		credentials.ForkID = decoder.ReadUvarint()
	}
	for _, text := range [...]*string{&credentials.Token, &credentials.Timeline, &credentials.PreparedTimelines} {
		if decoder.Len() > 0 {
			*text = string(decoder.ReadBytes())
		}
	}
	return credentials
}

// checkCaller returns the node for which a connection with request counts, or 0.
func (t *Transport) checkCaller(request handshakeRequest) (base.NodeID, error) {
	if t.options.CheckCaller == nil || request.from == 0 {
		return request.from, nil
	}
	return t.options.CheckCaller(Caller{
		Credentials: request.credentials, Node: request.from, IsAddressCall: request.to == 0,
		CarriesData: request.purpose == purposeLane || request.purpose == purposeStream,
	})
}
