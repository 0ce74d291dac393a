package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/auth"
)

const testTimeout = 30 * time.Second

type testNetwork struct {
	testing.TB
	options   Options
	addresses sync.Map
}

func newCertificates(t testing.TB) *auth.Certificates {
	files, err := auth.IssueCertificate(t.TempDir(), []string{"localhost"}, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	certificates, err := auth.LoadCertificates(files.CAFile, files.CertificateFile, files.KeyFile)
	if err != nil {
		t.Fatal(err)
	}
	return certificates
}

func (n *testNetwork) startNode(node base.NodeID) *Transport {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		n.Fatal(err)
	}
	options := n.options
	options.Resolve = func(node base.NodeID) string {
		address, _ := n.addresses.LoadOrStore(node, "")
		return address.(string)
	}
	transport := New(listener, options)
	if node != 0 {
		transport.SetIdentity("cluster", node)
		n.addresses.Store(node, transport.GetAddress())
	}
	n.Cleanup(func() { _ = transport.Close() })
	return transport
}

func runWithAndWithoutTLS(t *testing.T, test func(t *testing.T, network *testNetwork)) {
	t.Run("plaintext", func(t *testing.T) { test(t, &testNetwork{TB: t}) })
	t.Run("tls", func(t *testing.T) { test(t, &testNetwork{TB: t, options: Options{Certificates: newCertificates(t)}}) })
}

func collectMessages(transport *Transport, lane Lane) chan []byte {
	messages := make(chan []byte, 1<<16)
	transport.Receive(lane, func(_ base.NodeID, payload []byte) { messages <- payload })
	return messages
}

func receiveValue[Value any](t testing.TB, values <-chan Value) Value {
	t.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("nothing received within %v", testTimeout)
		panic("unreachable")
	}
}

func mustWarm(t testing.TB, transport *Transport, lane Lane, node base.NodeID) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if err := transport.Warm(ctx, lane, node); err != nil {
		t.Fatal(err)
	}
}

func getCurrentConnection(transport *Transport, lane Lane, peer base.NodeID) *connection {
	link := transport.getLink(lane, peer)
	link.mu.Lock()
	defer link.mu.Unlock()
	return link.current
}

func TestMessagesOfEverySizeArriveIntactAndInOrder(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, network *testNetwork) {
		sender, receiver := network.startNode(1), network.startNode(2)
		sizes := []int{0, 1, 100, maxBufferedBytes - frameHeaderBytes, maxBufferedBytes, maxBufferedBytes + 1, 3, 3 << 20, 7, MaxPayloadBytes}
		for _, destination := range []*Transport{receiver, sender} {
			messages := collectMessages(destination, LaneRaft)
			mustWarm(t, sender, LaneRaft, destination.GetNodeID())
			for index, size := range sizes {
				if !sender.Send(LaneRaft, destination.GetNodeID(), bytes.Repeat([]byte{byte(index)}, size)) {
					t.Fatalf("message of %d bytes was dropped", size)
				}
			}
			for index, size := range sizes {
				if payload := receiveValue(t, messages); !bytes.Equal(payload, bytes.Repeat([]byte{byte(index)}, size)) {
					t.Fatalf("message %d has %d bytes or wrong contents, expected %d bytes", index, len(payload), size)
				}
			}
		}
		if sender.Send(LaneRaft, 2, make([]byte, MaxPayloadBytes+1)) {
			t.Fatal("oversized message was accepted")
		}
	})
}

func TestStalledReceiverBlocksNeitherSenderNorOtherLanes(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, network *testNetwork) {
		sender, receiver := network.startNode(1), network.startNode(2)
		barrierMessages := collectMessages(receiver, LaneBarrier)
		sequences := make(chan uint64)
		receiver.Receive(LaneRaft, func(_ base.NodeID, payload []byte) {
			select {
			case sequences <- binary.BigEndian.Uint64(payload[len(payload)-8:]):
			case <-t.Context().Done():
			}
		})
		mustWarm(t, sender, LaneRaft, 2)
		const payloadBytes = 100_000
		var acceptedCount uint64
		for sender.Send(LaneRaft, 2, binary.BigEndian.AppendUint64(make([]byte, payloadBytes, payloadBytes+8), acceptedCount)) {
			acceptedCount++
			if acceptedCount*payloadBytes > 4*maxQueuedBytes {
				t.Fatalf("%d messages were accepted, expected the queue to be bounded", acceptedCount)
			}
		}
		sender.Send(LaneBarrier, 2, []byte("acquire"))
		receiveValue(t, barrierMessages)
		for expected := range acceptedCount {
			if sequence := receiveValue(t, sequences); sequence != expected {
				t.Fatalf("sequence = %d, expected %d", sequence, expected)
			}
		}
	})
}

func TestOrderHoldsAcrossBrokenConnections(t *testing.T) {
	network := &testNetwork{TB: t}
	nodes := []*Transport{network.startNode(1), network.startNode(2)}
	const senderCount = 4
	var receivedCount atomic.Int64
	var senders sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	for _, node := range nodes {
		var lastSequences [senderCount]uint64
		node.Receive(LaneTransaction, func(_ base.NodeID, payload []byte) {
			sequence := binary.BigEndian.Uint64(payload[1:])
			if sequence <= lastSequences[payload[0]] {
				t.Errorf("sequence %d arrived after %d", sequence, lastSequences[payload[0]])
			}
			lastSequences[payload[0]] = sequence
			receivedCount.Add(1)
			if sequence%64 == 0 {
				time.Sleep(time.Millisecond) // leaves a backlog on the old connection
			}
		})
		for sender := range byte(senderCount) {
			senders.Go(func() {
				for sequence := uint64(1); ctx.Err() == nil; sequence++ {
					node.Send(LaneTransaction, 3-node.GetNodeID(), binary.BigEndian.AppendUint64([]byte{sender}, sequence))
					if sequence%32 == 0 {
						time.Sleep(time.Millisecond)
					}
				}
			})
		}
	}
	defer senders.Wait()
	defer cancel()
	deadline := time.Now().Add(testTimeout)
	for round := range 100 {
		for target := receivedCount.Load() + 200; receivedCount.Load() < target; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("delivery did not resume in round %d", round)
			}
		}
		node := nodes[round%2]
		if connection := getCurrentConnection(node, LaneTransaction, 3-node.GetNodeID()); connection != nil {
			node.getLink(LaneTransaction, connection.peer).closeConnection(connection)
		}
	}
}

func TestWarmLetsThePeerReplyWithoutDialing(t *testing.T) {
	network := &testNetwork{TB: t}
	first, second := network.startNode(1), network.startNode(2)
	network.addresses.Delete(base.NodeID(1))
	messages := collectMessages(first, LaneBarrier)
	mustWarm(t, first, LaneBarrier, 2)
	second.Send(LaneBarrier, 1, []byte("confirm"))
	receiveValue(t, messages)
	if err := first.Warm(t.Context(), LaneBarrier, 9); !errors.Is(err, ErrUnreachable) {
		t.Fatalf("Warm of an unknown node = %v, expected ErrUnreachable", err)
	}
}

func TestPeerDownIsReportedForAClosedPeerButNotForAnIdleConnection(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, network *testNetwork) {
		network.options.IdleTimeout = 300 * time.Millisecond
		observer, stopping := network.startNode(1), network.startNode(3)
		network.startNode(2)
		downNodes := make(chan base.NodeID, 8)
		observer.OnPeerDown(func(node base.NodeID) { downNodes <- node })
		mustWarm(t, observer, LaneRaft, 2)
		for deadline := time.Now().Add(testTimeout); getCurrentConnection(observer, LaneRaft, 2) != nil; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("idle connection stayed open")
			}
		}
		mustWarm(t, observer, LaneRaft, 3)
		_ = stopping.Close()
		if node := receiveValue(t, downNodes); node != 3 {
			t.Fatalf("node %d was reported down, expected node 3", node)
		}
		mustWarm(t, observer, LaneRaft, 2)
		network.startNode(3)
		mustWarm(t, observer, LaneRaft, 3)
	})
}

var (
	echoMethod   = Method[string, string]{Name: "test.echo"}
	errTestCause = base.NewError("test_cause", "test cause")
)

func handleEcho(transport *Transport) {
	echoMethod.Handle(transport, func(_ context.Context, from base.NodeID, request string) (string, error) {
		if request == "fail" {
			return "", fmt.Errorf("handler: %w: %w: %w", errTestCause, ErrUnreachable, base.ErrCorrupt)
		}
		return fmt.Sprintf("%s from %d", request, from), nil
	})
}

func TestCallReturnsResponsesAndSentinelErrors(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, network *testNetwork) {
		first, second, joining := network.startNode(1), network.startNode(2), network.startNode(0)
		if _, err := echoMethod.Call(t.Context(), first, 2, "hello"); !errors.Is(err, ErrUnreachable) {
			t.Fatalf("call without a handler = %v, expected ErrUnreachable", err)
		}
		for _, transport := range []*Transport{first, second, joining} {
			handleEcho(transport)
		}
		for _, to := range []base.NodeID{1, 2} {
			if response, err := echoMethod.Call(t.Context(), first, to, "hello"); response != "hello from 1" {
				t.Fatalf("call to node %d = %q, %v", to, response, err)
			}
			if _, err := echoMethod.Call(t.Context(), first, to, "fail"); !errors.Is(err, errTestCause) || errors.Is(err, ErrUnreachable) || errors.Is(err, base.ErrCorrupt) {
				t.Fatalf("failing call to node %d = %v, expected to match only errTestCause", to, err)
			}
		}
		for _, pair := range [][2]*Transport{{joining, first}, {first, joining}} {
			if response, err := echoMethod.CallAddress(t.Context(), pair[0], pair[1].GetAddress(), "join"); response != "join from 0" {
				t.Fatalf("call without an identity = %q, %v", response, err)
			}
		}
	})
}

func TestCancelledCallCancelsItsHandler(t *testing.T) {
	network := &testNetwork{TB: t}
	caller, callee := network.startNode(1), network.startNode(2)
	ctx, cancel := context.WithCancel(t.Context())
	handlerErrors := make(chan error, 1)
	echoMethod.Handle(callee, func(ctx context.Context, _ base.NodeID, _ string) (string, error) {
		cancel()
		<-ctx.Done()
		handlerErrors <- ctx.Err()
		return "", nil
	})
	if _, err := echoMethod.Call(ctx, caller, 2, ""); !errors.Is(err, context.Canceled) {
		t.Fatalf("call = %v, expected context.Canceled", err)
	}
	_ = receiveValue(t, handlerErrors)
}

func TestStreamCarriesDataInBothDirections(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, network *testNetwork) {
		caller, callee := network.startNode(1), network.startNode(2)
		if _, err := caller.OpenStream(t.Context(), 2, "echo"); err == nil {
			t.Fatal("stream without a handler was opened")
		}
		data := bytes.Repeat([]byte("0123456789"), 1<<20)
		callee.HandleStream("echo", func(_ context.Context, from base.NodeID, stream net.Conn) {
			if from == 1 {
				_, _ = io.CopyN(stream, stream, int64(len(data)))
			}
		})
		stream, err := caller.OpenStream(t.Context(), 2, "echo")
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = stream.Close() }()
		go func() { _, _ = stream.Write(data) }()
		if echoed, err := io.ReadAll(stream); !bytes.Equal(echoed, data) {
			t.Fatalf("read %d bytes with error %v, expected %d equal bytes", len(echoed), err, len(data))
		}
	})
}

func TestForeignPeersAreRefused(t *testing.T) {
	certificates := newCertificates(t)
	for _, test := range []struct {
		name             string
		caller, callee   *auth.Certificates
		clusterID        string
		calleeID         base.NodeID
		expectedFragment string
	}{
		{"other cluster", certificates, certificates, "other", 2, "another cluster"},
		{"other node on the address", nil, nil, "cluster", 7, "expected node"},
		{"other CA", newCertificates(t), certificates, "cluster", 2, "unknown authority"},
		{"caller without TLS", nil, certificates, "cluster", 2, "TLS on or off"},
		{"callee without TLS", certificates, nil, "cluster", 2, "TLS handshake"},
	} {
		t.Run(test.name, func(t *testing.T) {
			network := &testNetwork{TB: t, options: Options{Certificates: test.caller}}
			caller := network.startNode(1)
			network.options.Certificates = test.callee
			callee := network.startNode(2)
			callee.SetIdentity(test.clusterID, test.calleeID)
			handleEcho(callee)
			_, callErr := echoMethod.Call(t.Context(), caller, 2, "hello")
			for _, err := range []error{callErr, caller.Warm(t.Context(), LaneRaft, 2)} {
				if !errors.Is(err, ErrUnreachable) || !strings.Contains(err.Error(), test.expectedFragment) {
					t.Errorf("error = %v, expected ErrUnreachable with %q", err, test.expectedFragment)
				}
			}
		})
	}
}

func TestPeerWithoutATrustedCertificateIsRefused(t *testing.T) {
	certificates := newCertificates(t)
	callee := (&testNetwork{TB: t, options: Options{Certificates: certificates}}).startNode(2)
	for name, keyPairs := range map[string][]tls.Certificate{
		"own CA": certificates.NewPeerConfig("").Certificates, "other CA": newCertificates(t).NewPeerConfig("").Certificates, "none": nil,
	} {
		config := certificates.NewPeerConfig("127.0.0.1")
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &append(keyPairs, tls.Certificate{})[0], nil
		}
		stream, err := tls.Dial("tcp", callee.GetAddress(), config)
		if err == nil {
			err = (&connection{Conn: stream}).requestHandshake(handshakeRequest{purpose: purposeCall}, testVersions)
			_ = stream.Close()
		}
		if (err == nil) != (name == "own CA") {
			t.Errorf("handshake with certificate %q = %v", name, err)
		}
	}
}

func FuzzReadHandshake(f *testing.F) {
	var seed bytes.Buffer
	_ = writeHandshake(&seed, handshakeRequest{purposeStream, LaneBarrier, "cluster", 1, 2, "method", Credentials{"address", 3, "token", "timeline", "prepared"}}.encode(testVersions))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		body, err := readHandshake(bytes.NewReader(data))
		if err != nil {
			return
		}
		if request, err := decodeHandshakeRequest(body, testVersions); err == nil {
			if decoded, err := decodeHandshakeRequest(request.encode(testVersions), testVersions); decoded != request || request.lane >= laneCount {
				t.Fatalf("round trip of %+v = %+v, %v", request, decoded, err)
			}
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte{0, 0, 0, 2, byte(frameMessage), 'h', 'i'})
	f.Add([]byte{0, 0, 0, 1, byte(framePong), 0})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, byte(frameMessage)})
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := (&frameReader{source: bufio.NewReader(bytes.NewReader(data))}).readFrame()
		if err != nil {
			return
		}
		var encoder connection
		encoder.appendHeader(decoded)
		if !bytes.HasPrefix(data, append(encoder.plaintext, decoded.payload...)) || (decoded.kind != frameMessage && len(decoded.payload) < 8) {
			t.Fatalf("frame %+v does not match its input", decoded)
		}
	})
}

func runBenchmarks(b *testing.B, run func(b *testing.B, first, second *Transport)) {
	for _, name := range []string{"plaintext", "tls"} {
		b.Run(name, func(b *testing.B) {
			network := &testNetwork{TB: b}
			if name == "tls" {
				network.options.Certificates = newCertificates(b)
			}
			first, second := network.startNode(1), network.startNode(2)
			mustWarm(b, first, LaneRaft, 2)
			b.ReportAllocs()
			run(b, first, second)
		})
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	runBenchmarks(b, func(b *testing.B, first, second *Transport) {
		replies := collectMessages(first, LaneRaft)
		second.Receive(LaneRaft, func(from base.NodeID, payload []byte) { second.Send(LaneRaft, from, payload) })
		payload := make([]byte, 256)
		for b.Loop() {
			first.Send(LaneRaft, 2, payload)
			payload = <-replies
		}
	})
}

func BenchmarkThroughput(b *testing.B) {
	runBenchmarks(b, func(b *testing.B, first, second *Transport) {
		window := make(chan struct{}, 64)
		second.Receive(LaneRaft, func(base.NodeID, []byte) { <-window })
		payload := make([]byte, 64<<10)
		b.SetBytes(int64(len(payload)))
		for b.Loop() {
			window <- struct{}{}
			first.Send(LaneRaft, 2, payload)
		}
	})
}
