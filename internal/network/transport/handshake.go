package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// Both handshake messages are: magic (4 bytes), protocol version (1), body length (2, big-endian),
// body. The protocol version covers only this framing. Each body starts with the sender's range of
// cluster versions, which covers everything after it.
const (
	handshakeMagic       = "STLP"
	protocolVersion      = 2
	handshakeHeaderBytes = 7
	handshakeTimeout     = 5 * time.Second
	// connectTimeout is below the kernel's second SYN retransmission, so a healed partition is noticed within 1 s.
	connectTimeout = 2 * time.Second
)

type purpose uint8

const (
	purposeLane purpose = iota
	purposeStream
	purposeCall
	purposeProbe
)

// versionRange is the range of cluster versions in which a node can take part.
type versionRange struct{ min, max base.ClusterVersion }

func (r versionRange) encode() []byte { return []byte{byte(r.min), byte(r.max)} }

// checkPeer reads the peer's range, and fails decoder with ErrIncompatibleVersion unless it overlaps r.
func (r versionRange) checkPeer(decoder *base.Decoder) {
	peer := versionRange{base.ClusterVersion(decoder.ReadUint8()), base.ClusterVersion(decoder.ReadUint8())}
	if decoder.Err() == nil && peer.max < base.MinPeerVersion {
		decoder.FailWith(fmt.Errorf("the peer runs a release before 0.3.1, with cluster versions up to %d; upgrade every node to 0.3.1 and finalize that first, "+
			"or stop all nodes and start them with this release: %w", peer.max, ErrIncompatibleVersion))
	} else if max(r.min, peer.min) > min(r.max, peer.max) {
		decoder.FailWith(fmt.Errorf("the peer supports cluster versions %d to %d, and this node %d to %d: %w", peer.min, peer.max, r.min, r.max, ErrIncompatibleVersion))
	}
}

type handshakeRequest struct {
	purpose     purpose
	lane        Lane
	clusterID   string
	from        base.NodeID
	to          base.NodeID // 0 accepts any node
	method      string
	credentials Credentials
}

type handshakeStatus uint8

const (
	statusAccepted handshakeStatus = iota
	statusOtherCluster
	statusOtherNode
	statusUnknownMethod
	statusRefused
)

var errOtherNode = errors.New("the address does not belong to the expected node")

func (r handshakeRequest) encode(versions versionRange) []byte {
	body := base.AppendBytes(append(versions.encode(), byte(r.purpose), byte(r.lane)), []byte(r.clusterID))
	body = binary.AppendUvarint(binary.AppendUvarint(body, uint64(r.from)), uint64(r.to))
	return r.credentials.appendTo(base.AppendBytes(body, []byte(r.method)))
}

// decodeHandshakeRequest ignores what follows the credentials.
func decodeHandshakeRequest(body []byte, versions versionRange) (handshakeRequest, error) {
	decoder := base.NewDecoder(body)
	versions.checkPeer(&decoder)
	request := handshakeRequest{
		purpose:   purpose(decoder.ReadUint8()),
		lane:      Lane(decoder.ReadUint8()),
		clusterID: string(decoder.ReadBytes()),
		from:      base.NodeID(decoder.ReadUvarint()),
		to:        base.NodeID(decoder.ReadUvarint()),
		method:    string(decoder.ReadBytes()),
	}
	request.credentials = readCredentials(&decoder)
	if request.purpose > purposeProbe {
		decoder.FailUnknown("handshake purpose", uint64(request.purpose))
	}
	if request.lane >= laneCount {
		decoder.FailUnknown("lane", uint64(request.lane))
	}
	if request.purpose != purposeCall && (request.from == 0 || request.to == 0) {
		decoder.Fail("handshake node id")
	}
	return request, decoder.Err()
}

func writeHandshake(writer io.Writer, body []byte) error {
	message := binary.BigEndian.AppendUint16(append([]byte(handshakeMagic), protocolVersion), uint16(len(body)))
	_, err := writer.Write(append(message, body...))
	return err
}

func readHandshake(reader io.Reader) ([]byte, error) {
	var header [handshakeHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	if string(header[:4]) != handshakeMagic {
		return nil, errors.New("the other end does not use the peer protocol; check that this is a peer address and that both nodes have TLS on or off")
	}
	body := make([]byte, binary.BigEndian.Uint16(header[5:]))
	_, err := io.ReadFull(reader, body)
	if header[4] != protocolVersion {
		return nil, fmt.Errorf("peer protocol version is %d, expected %d (release 0.1 has version 1): %w", header[4], protocolVersion, ErrIncompatibleVersion)
	}
	return body, err
}

func (t *Transport) acceptHandshake(socket *socket) (*connection, handshakeRequest, error) {
	connection := &connection{Conn: socket, socket: socket}
	if config := t.options.Certificates.NewPeerConfig(""); config != nil {
		connection.Conn, connection.authorities, connection.handshakeTime = tls.Server(socket, config), config.RootCAs, time.Now()
	}
	_ = socket.SetDeadline(time.Now().Add(handshakeTimeout))
	var request handshakeRequest
	versions := t.getVersions()
	body, err := readHandshake(connection)
	if err == nil {
		request, err = decodeHandshakeRequest(body, versions)
	}
	// A reply lets the other end name the mismatch instead of reporting a closed connection.
	if errors.Is(err, ErrIncompatibleVersion) {
		_ = writeHandshake(connection, versions.encode())
	} else if err != nil {
		_ = writeHandshake(socket, nil)
	}
	if err != nil {
		return nil, request, err
	}
	self, status := t.identity.Load(), statusAccepted
	isSameCluster := request.clusterID == self.clusterID
	_, hasStreamHandler := t.streamHandlers.Load(request.method)
	switch {
	case !isSameCluster && request.clusterID != "" && self.clusterID != "":
		status = statusOtherCluster
	case request.to != 0 && (request.to != self.node || !isSameCluster):
		status = statusOtherNode
	case request.purpose == purposeStream && !hasStreamHandler:
		status = statusUnknownMethod
	default:
		if _, isRestricted := t.restrictedMethods.Load(request.method); isRestricted && request.purpose == purposeCall {
			connection.restrictedMethod = request.method
		}
		if isSameCluster {
			connection.peer, err = t.checkCaller(request)
		}
		if err == nil {
			err = t.admitConnection(connection)
		}
		if errors.Is(err, ErrOtherCluster) {
			status = statusOtherCluster
		} else if err != nil {
			status = statusRefused
		}
	}
	response := binary.AppendUvarint(append(versions.encode(), byte(status)), uint64(self.node))
	if err != nil {
		reason, _ := json.Marshal(newRemoteError(err)) // It holds only strings.
		response = append(response, reason...)
	}
	writeErr := writeHandshake(connection, response)
	_ = socket.SetDeadline(time.Time{})
	return connection, request, cmp.Or(err, writeErr, request.describeRefusal(status, nil))
}

// refusalError matches the errors that the peer's CheckPeer wrapped. It is no *RemoteError, because
// no handler ran.
type refusalError struct{ cause *RemoteError }

func (e refusalError) Error() string        { return "the peer refuses this node: " + e.cause.Message }
func (e refusalError) Is(target error) bool { return e.cause.Is(target) }

func (r handshakeRequest) describeRefusal(status handshakeStatus, reason []byte) error {
	switch status {
	case statusAccepted:
		return nil
	case statusOtherCluster:
		return fmt.Errorf("connection from cluster %q: %w", r.clusterID, ErrOtherCluster)
	case statusOtherNode:
		return fmt.Errorf("connection to node %d: %w", r.to, errOtherNode)
	case statusUnknownMethod:
		return fmt.Errorf("stream method %q has no handler", r.method)
	case statusRefused:
		cause := &RemoteError{}
		if json.Unmarshal(reason, cause) == nil {
			return refusalError{cause}
		}
	}
	return fmt.Errorf("handshake refused with status %d", status)
}

func (t *Transport) dialAddress(ctx context.Context, address string, request handshakeRequest) (*connection, error) {
	self := t.identity.Load()
	request.clusterID, request.from = self.clusterID, self.node
	if t.options.GetCredentials != nil {
		request.credentials = t.options.GetCredentials()
	}
	if t.ctx.Err() != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, net.ErrClosed)
	}
	raw, err := t.connectSocket(ctx, address)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	socket := t.newSocket(raw)
	connection := &connection{Conn: socket, socket: socket}
	host, _, _ := net.SplitHostPort(address)
	if name, isExpanded := t.hostNames.Load(address); isExpanded && request.to == 0 {
		host = name.(string)
	}
	if config := t.options.Certificates.NewPeerConfig(host); config != nil {
		connection.Conn, connection.authorities, connection.handshakeTime = tls.Client(socket, config), config.RootCAs, time.Now()
	}
	_ = socket.SetDeadline(time.Now().Add(handshakeTimeout))
	stopWatching := context.AfterFunc(ctx, func() { _ = socket.Close() })
	err = connection.requestHandshake(request, t.getVersions())
	if err == nil {
		err = t.admitConnection(connection)
	}
	if !stopWatching() {
		err = ctx.Err()
	}
	if err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("%w: handshake with %s: %w", ErrUnreachable, address, err)
	}
	_ = socket.SetDeadline(time.Time{})
	return connection, nil
}

func (c *connection) requestHandshake(request handshakeRequest, versions versionRange) error {
	if err := writeHandshake(c, request.encode(versions)); err != nil {
		return err
	}
	body, err := readHandshake(c)
	if err != nil {
		return err
	}
	if len(body) == 0 {
		return errors.New("the peer refused the handshake; check that both nodes have TLS on or off")
	}
	decoder := base.NewDecoder(body)
	versions.checkPeer(&decoder)
	status := handshakeStatus(decoder.ReadUint8())
	c.peer = base.NodeID(decoder.ReadUvarint())
	reason := decoder.ReadRest()
	return errors.Join(decoder.Err(), request.describeRefusal(status, reason))
}

// isPeerGone reports whether err shows that no process serves the other end. A process that is
// being killed may accept a connection and then reset it.
func isPeerGone(err error) bool {
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) ||
		errors.Is(err, syscall.EPIPE) || errors.Is(err, io.EOF)
}
