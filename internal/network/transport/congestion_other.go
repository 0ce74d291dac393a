//go:build !linux

package transport

// readStatistics returns zero, so only Linux detects congestion.
func (*socket) readStatistics() tcpStatistics { return tcpStatistics{} }
