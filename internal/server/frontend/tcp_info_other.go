//go:build !linux

package frontend

import (
	"net"
	"time"
)

// getTotalReceivedBytes returns 0, so only on Linux a failed write covers input that has not been read.
func getTotalReceivedBytes(net.Conn) uint64 { return 0 }

func getTotalSentBytes(net.Conn) (byteCount uint64, isKnown bool) { return 0, false }

func getQuietDuration(net.Conn) time.Duration { return 0 }

func growReceiveBuffer(net.Conn) {}
