package auth

import (
	"errors"
	"net"
	"os"
	"testing"
)

// connectOverLoopback returns both ends of a connection to address.
func connectOverLoopback(t *testing.T, address string) (client, server net.Conn) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Skipf("listen at %s: %v", address, err)
	}
	defer func() { _ = listener.Close() }()
	client, err = net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	server, err = listener.Accept()
	requireNoError(t, err)
	t.Cleanup(func() { _ = errors.Join(client.Close(), server.Close()) })
	return client, server
}

func TestOnlyAnOpenConnectionHasARemoteOwner(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "127.0.0.2:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			client, server := connectOverLoopback(t, address)
			if ownerID, err := findRemoteOwner(server); err != nil || ownerID != uint64(os.Geteuid()) {
				t.Errorf("owner = %d with error %v, expected %d", ownerID, err, os.Geteuid())
			}
			requireNoError(t, client.Close())
			if ownerID, err := findRemoteOwner(server); err == nil {
				t.Errorf("owner of a closed socket = %d, expected an error", ownerID)
			}
		})
	}
}

func TestRemoteOwnerIsThatOfTheConnectingSocket(t *testing.T) {
	const expectedID = 54321
	client, server := connectOverLoopback(t, "127.0.0.1:0")
	file, err := client.(*net.TCPConn).File()
	requireNoError(t, err)
	defer func() { _ = file.Close() }()
	if err := file.Chown(expectedID, -1); err != nil {
		t.Skipf("change the owner of a socket: %v", err)
	}
	if ownerID, err := findRemoteOwner(server); err != nil || ownerID != expectedID {
		t.Errorf("owner = %d with error %v, expected %d", ownerID, err, expectedID)
	}
}

// A lookup that reads the table of all sockets allocates for each of them.
func TestLookupOfTheRemoteOwnerDoesNotVisitOtherSockets(t *testing.T) {
	const connectionCount = 200
	var server net.Conn
	for range connectionCount {
		_, server = connectOverLoopback(t, "127.0.0.1:0")
	}
	if count := testing.AllocsPerRun(10, func() { _, _ = findRemoteOwner(server) }); count >= connectionCount {
		t.Errorf("allocations of a lookup beside %d connections = %v, expected fewer", connectionCount, count)
	}
}
