package transport

import (
	"bytes"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// datagramPair is nodes 1 and 2, with datagrams enabled.
type datagramPair struct {
	*testing.T
	nodes    [2]*Transport
	messages [2]chan []byte
	// lossPercent of the datagrams are lost. sentCount and lastDatagram include those.
	lossPercent, sentCount atomic.Int64
	lastDatagram           atomic.Pointer[[]byte]
}

func startDatagramPair(t *testing.T, network *testNetwork) *datagramPair {
	pair := &datagramPair{T: t}
	network.options.isDatagramBlocked = func(datagram []byte) bool {
		pair.sentCount.Add(1)
		pair.lastDatagram.Store(new(bytes.Clone(datagram)))
		return rand.Int64N(100) < pair.lossPercent.Load()
	}
	for index := range pair.nodes {
		pair.nodes[index] = network.startNode(base.NodeID(index + 1))
		pair.nodes[index].EnableDatagrams()
		pair.messages[index] = collectMessages(pair.nodes[index], LaneTransaction)
	}
	mustWarm(t, pair.nodes[0], LaneTransaction, 2)
	return pair
}

func (p *datagramPair) sendMessage(senderIndex int, payload []byte) {
	p.nodes[senderIndex].Send(LaneTransaction, p.nodes[1-senderIndex].GetNodeID(), payload)
}

func (p *datagramPair) expectMessage(receiverIndex int, expected []byte) {
	p.Helper()
	if actual := receiveValue(p, p.messages[receiverIndex]); !bytes.Equal(actual, expected) {
		p.Fatalf("message = %.16q with %d bytes, expected %.16q with %d", actual, len(actual), expected, len(expected))
	}
}

func (p *datagramPair) exchangeMessages() {
	p.Helper()
	for index := range p.nodes {
		payload := binary.BigEndian.AppendUint64(nil, rand.Uint64())
		p.sendMessage(index, payload)
		p.expectMessage(1-index, payload)
	}
}

// sumStreamOffsets grows with each write of either node to its connection.
func (p *datagramPair) sumStreamOffsets() (sum uint64) {
	for index, node := range p.nodes {
		sender := node.getLink(LaneTransaction, p.nodes[1-index].GetNodeID()).sender.Load()
		sender.mutex.Lock()
		sum += sender.streamOffset
		sender.mutex.Unlock()
	}
	return sum
}

func (p *datagramPair) waitForDatagrams() {
	p.Helper()
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		offset := p.sumStreamOffsets()
		p.exchangeMessages()
		if p.sumStreamOffsets() == offset {
			return
		}
	}
	p.Fatalf("messages still use the connection after %v", testTimeout)
}

func TestSparseMessagesTakeOneDatagramEach(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, network *testNetwork) {
		pair := startDatagramPair(t, network)
		pair.waitForDatagrams()
		offset, sentCount := pair.sumStreamOffsets(), pair.sentCount.Load()
		for range 100 {
			pair.exchangeMessages()
		}
		if count, streamBytes := pair.sentCount.Load()-sentCount, pair.sumStreamOffsets()-offset; count != 200 || streamBytes != 0 {
			t.Errorf("200 messages took %d datagrams and advanced the connection by %d bytes, expected 200 and 0", count, streamBytes)
		}
	})
}

func TestMessagesArriveOnceAndInOrderDespiteLostDatagrams(t *testing.T) {
	for _, lossPercent := range []int64{0, 3, 50, 100} {
		runWithAndWithoutTLS(t, func(t *testing.T, network *testNetwork) {
			pair := startDatagramPair(t, network)
			pair.waitForDatagrams()
			pair.lossPercent.Store(lossPercent)
			pair.nodes[1].SetWriteInterval(200 * time.Microsecond)
			var sent [2][][]byte
			var senders sync.WaitGroup
			for nodeIndex := range pair.nodes {
				senders.Go(func() {
					for index := range 400 {
						size := rand.N(200)
						if index%40 == 39 {
							size = []int{maxSegmentFrameBytes - frameHeaderBytes, maxDatagramBytes, maxBufferedBytes + rand.N(10)}[rand.N(3)]
						}
						// A tail of zeros looks like empty messages.
						payload := append(binary.BigEndian.AppendUint16(nil, uint16(index)), make([]byte, size)...)[:size]
						sent[nodeIndex] = append(sent[nodeIndex], payload)
						pair.sendMessage(nodeIndex, payload)
						time.Sleep(rand.N(300 * time.Microsecond))
					}
				})
			}
			senders.Wait()
			mustWarm(t, pair.nodes[0], LaneTransaction, 2)
			for nodeIndex, payloads := range sent {
				for _, payload := range payloads {
					pair.expectMessage(1-nodeIndex, payload)
				}
			}
			pair.sendMessage(0, make([]byte, maxDatagramBytes))
			pair.expectMessage(1, make([]byte, maxDatagramBytes))
		})
	}
}

func TestBlockedDatagramsAreRepairedByAPingAndResumeLater(t *testing.T) {
	pair := startDatagramPair(t, &testNetwork{TB: t})
	pair.waitForDatagrams()
	pair.lossPercent.Store(100)
	pair.sendMessage(0, []byte("request"))
	pair.sendMessage(1, []byte("reply"))
	mustWarm(t, pair.nodes[0], LaneTransaction, 2)
	pair.expectMessage(1, []byte("request"))
	pair.expectMessage(0, []byte("reply"))

	sentCount := pair.sentCount.Load()
	for range 100 {
		pair.exchangeMessages()
	}
	if probeCount := pair.sentCount.Load() - sentCount; probeCount > 16 {
		t.Errorf("200 messages on a blocked path took %d probes, expected at most 16", probeCount)
	}
	pair.lossPercent.Store(0)
	pair.waitForDatagrams()
}

func TestNodeWithoutUDPPortExchangesMessages(t *testing.T) {
	network, pair := &testNetwork{TB: t}, &datagramPair{T: t}
	pair.nodes = [2]*Transport{network.startNode(1), network.startNode(2)}
	if occupant, err := net.ListenPacket("udp", pair.nodes[1].GetAddress()); err == nil { // After an error, the port is in use too.
		defer func() { _ = occupant.Close() }()
	}
	for index, node := range pair.nodes {
		node.EnableDatagrams()
		pair.messages[index] = collectMessages(node, LaneTransaction)
	}
	for range 100 {
		pair.exchangeMessages()
	}
}

func TestDatagramIsEncryptedAndAcceptedOnlyOnceAndUnchanged(t *testing.T) {
	pair := startDatagramPair(t, &testNetwork{TB: t, options: Options{Certificates: newCertificates(t)}})
	payload := []byte("debit account 17")
	datagram := pair.captureDatagram(payload)
	if bytes.Contains(datagram, payload) {
		t.Errorf("datagram %q contains its plaintext", datagram)
	}
	for index := range datagram {
		changed := bytes.Clone(datagram)
		changed[index] ^= 1
		if pair.nodes[1].receiveDatagram(changed) || pair.nodes[1].receiveDatagram(datagram[:index]) {
			t.Errorf("a datagram that was changed or truncated at byte %d was accepted", index)
		}
	}
	if pair.nodes[0].receiveDatagram(append([]byte{0, 0, 0, 2}, datagram[4:]...)) {
		t.Error("a datagram was accepted by its sender")
	}
	if first, second := pair.nodes[1].receiveDatagram(datagram), pair.nodes[1].receiveDatagram(datagram); !first || second {
		t.Fatalf("acceptance of a datagram and its replay = %v and %v, expected true and false", first, second)
	}
	pair.expectMessage(1, payload)
}

func TestDatagramOfRefusedPeerIsRejected(t *testing.T) {
	var isRefused atomic.Bool
	pair := startDatagramPair(t, &testNetwork{TB: t, options: Options{CheckPeer: func(node base.NodeID, _ *x509.Certificate) error {
		if node == 1 && isRefused.Load() {
			return errors.New("node 1 is excluded")
		}
		return nil
	}}})
	datagram := pair.captureDatagram([]byte("request"))
	isRefused.Store(true)
	pair.nodes[1].RecheckPeers()
	testkit.WaitUntil(t, "the connection is closed", func() bool { return getCurrentConnection(pair.nodes[1], LaneTransaction, 1) == nil })
	if pair.nodes[1].receiveDatagram(datagram) {
		t.Error("a datagram of an excluded node was accepted")
	}
}

// captureDatagram returns the datagram in which node 1 sends payload, and which node 2 has not received.
func (p *datagramPair) captureDatagram(payload []byte) []byte {
	p.waitForDatagrams()
	p.lossPercent.Store(100)
	p.lastDatagram.Store(nil)
	p.sendMessage(0, payload)
	testkit.WaitUntil(p, "a datagram is sent", func() bool { return p.lastDatagram.Load() != nil })
	return *p.lastDatagram.Load()
}

func FuzzDecodeSegment(f *testing.F) {
	f.Add(appendSegment(nil, segment{acknowledgement{1, 2, 3}, 4, appendFrame(nil, frame{frameMessage, []byte("message")})}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := decodeSegment(encoded)
		if err != nil {
			return
		}
		again, err := decodeSegment(appendSegment(nil, decoded))
		if err != nil || !reflect.DeepEqual(again, decoded) {
			t.Fatalf("segment = %v, error = %v; expected %v", again, err, decoded)
		}
	})
}
