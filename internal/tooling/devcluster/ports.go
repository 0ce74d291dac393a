package devcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"syscall"
)

const (
	// minSelectablePort keeps clear of the default ports of servers.
	minSelectablePort = 10000
	portCount         = 1 << 16
	selectionAttempts = 200
)

// getSelectablePorts returns the longer of the ranges [first, end) below and above the kernel's
// ephemeral ports. An outgoing connection could take an ephemeral port while its node is stopped.
func getSelectablePorts() (first, end int) {
	firstEphemeral, lastEphemeral := 32768, portCount-1
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		_, _ = fmt.Sscan(string(text), &firstEphemeral, &lastEphemeral)
	}
	if firstEphemeral-minSelectablePort >= portCount-1-lastEphemeral {
		return minSelectablePort, firstEphemeral
	}
	return lastEphemeral + 1, portCount
}

// PortReservation is a range of consecutive ports that other callers of ReservePorts, in any
// process, will not select. The lock on each port is an abstract Unix socket with its number.
type PortReservation struct {
	FirstPort int
	locks     []net.Listener
}

// ReservePorts reserves count free loopback ports from firstPort. If firstPort is 0, it selects one.
func ReservePorts(firstPort, count int) (reservation *PortReservation, err error) {
	if firstPort < 0 || firstPort+count > portCount {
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
	first, end := getSelectablePorts()
	if end-first <= count {
		first, end = minSelectablePort, portCount // nearly all ports are ephemeral
	}
	for range selectionAttempts {
		reservation = &PortReservation{FirstPort: first + rand.IntN(max(end-first-count, 1))}
		if err = reservation.lockPorts(count); err == nil {
			return reservation, nil
		}
		reservation.Release()
	}
	return nil, fmt.Errorf("found no %d consecutive free ports: %w", count, err)
}

func (r *PortReservation) lockPorts(count int) error {
	for port := r.FirstPort; port < r.FirstPort+count; port++ {
		lock, err := net.Listen("unix", "@stillpoint-port-"+strconv.Itoa(port))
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

// checkPortIsFree binds without listening, and excludes forks. A child's copy of a listener would
// keep the next user of the port from binding.
func checkPortIsFree(port int) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	if err := errors.Join(syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
		syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}), syscall.Close(socket)); err != nil {
		return fmt.Errorf("bind %s: %w", formatAddress(port), err)
	}
	return nil
}

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
