package transport

import (
	"context"
	"net"
	"slices"
	"strings"
)

// maxExpandedCount bounds the result of ExpandAddress.
const maxExpandedCount = 8

// ExpandAddress returns an address for CallAddress of each server that the host name of address stands for, because a
// dial reaches only one of them. All callers get the same ones. For a single server, or after a failed lookup, it
// returns address itself.
func (t *Transport) ExpandAddress(ctx context.Context, address string) []string {
	host, port, _ := net.SplitHostPort(address)
	var ipAddresses []string
	if t.options.LookupHost != nil {
		ctx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		ipAddresses, _ = t.options.LookupHost(ctx, host) // The dial reports the error.
	}
	isIPv6 := func(ipAddress string) bool { return strings.Contains(ipAddress, ":") }
	if ipv4Addresses := slices.DeleteFunc(slices.Clone(ipAddresses), isIPv6); len(ipv4Addresses) > 0 {
		ipAddresses = ipv4Addresses
	}
	if len(ipAddresses) < 2 {
		return []string{address}
	}
	expanded := slices.Sorted(slices.Values(ipAddresses))[:min(len(ipAddresses), maxExpandedCount)]
	for index, ipAddress := range expanded {
		expanded[index] = net.JoinHostPort(ipAddress, port)
		t.hostNames.Store(expanded[index], host)
	}
	return expanded
}
