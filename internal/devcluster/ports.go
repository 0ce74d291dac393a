package devcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Free ports are selected below the kernel's ephemeral range, so that no outgoing connection
// takes the port of a node while that node is stopped.
const (
	firstSelectablePort = 10000
	lastSelectablePort  = 32000
	selectionAttempts   = 200
)

// PortReservation is a range of consecutive TCP ports that other callers of ReservePorts, in any
// process, will not select. The lock on each TCP port is a UDP socket with the same number.
type PortReservation struct {
	FirstPort int
	locks     []net.PacketConn
}

// ReservePorts reserves count free loopback ports from firstPort. If firstPort is 0, it selects one.
func ReservePorts(firstPort, count int) (reservation *PortReservation, err error) {
	if firstPort < 0 || firstPort+count > 1<<16 || count >= lastSelectablePort-firstSelectablePort {
		return nil, fmt.Errorf("%d ports starting at %d do not fit in the port range", count, firstPort)
	}
	if firstPort != 0 {
		// The caller may hold the locks of an explicit range already.
		for port := firstPort; port < firstPort+count; port++ {
			if err := checkPortIsFree(port); err != nil {
				return nil, fmt.Errorf("ports %d to %d must be free; choose another base port: %w", firstPort, firstPort+count-1, err)
			}
		}
		return &PortReservation{FirstPort: firstPort}, nil
	}
	for range selectionAttempts {
		reservation = &PortReservation{FirstPort: firstSelectablePort + rand.IntN(lastSelectablePort-firstSelectablePort-count)}
		if err = reservation.lockPorts(count); err == nil {
			return reservation, nil
		}
		reservation.Release()
	}
	return nil, fmt.Errorf("found no %d consecutive free ports: %w", count, err)
}

func (r *PortReservation) lockPorts(count int) error {
	for port := r.FirstPort; port < r.FirstPort+count; port++ {
		lock, err := net.ListenPacket("udp4", formatAddress(port))
		if err != nil {
			return err
		}
		r.locks = append(r.locks, lock)
		if err := checkPortIsFree(port); err != nil {
			return err
		}
	}
	return nil
}

// Release ends the reservation.
func (r *PortReservation) Release() {
	for _, lock := range r.locks {
		_ = lock.Close()
	}
	r.locks = nil
}

func checkPortIsFree(port int) error {
	// A child that is forked by another goroutine would hold a copy of the listener until it
	// calls exec, and the server that is started next could then fail to bind.
	spawnMutex.RLock()
	defer spawnMutex.RUnlock()
	listener, err := net.Listen("tcp4", formatAddress(port))
	if err != nil {
		return err
	}
	return listener.Close()
}

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
