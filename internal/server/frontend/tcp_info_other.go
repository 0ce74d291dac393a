//go:build !linux

package frontend

import "net"

// getTotalReceivedBytes returns 0, so only on Linux a failed write covers input that has not been read.
func getTotalReceivedBytes(net.Conn) uint64 { return 0 }

// hasUnacknowledgedOutput returns false, so the replies of an open connection count as delivered.
func hasUnacknowledgedOutput(net.Conn) bool { return false }

func getTotalSentBytes(net.Conn) (byteCount uint64, isKnown bool) { return 0, false }

func growReceiveBuffer(net.Conn) {}
