package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/auth"
)

// Without ClientOptions.ClusterID, the cluster that answers may be the one behind a stale address, while the intended one
// is down. A silent address is therefore accepted only if the answering cluster has, or had, a node there.

// UnknownAddressAdvice precedes the cluster's id at the end of the error for an address that the cluster does not know.
const UnknownAddressAdvice = "correct --admin, or give --cluster "

// listAddressesRoute returns Options.ListAdminAddresses. It needs no coordinator.
var listAddressesRoute = Route[Empty, []string]{Method: http.MethodGet, Path: "/v1/admin-addresses", Role: auth.RoleAny}

// RefuseUnknownAddresses makes a GET fail like a POST if an address is silent and unknown to the cluster. A caller
// needs it if it acts on the response.
func (c *Client) RefuseUnknownAddresses() { c.refusesUnknownAddresses.Store(true) }

// SelectCluster has the effect of ClientOptions.ClusterID on a client that has reached no cluster yet.
func (c *Client) SelectCluster(id string) { c.bindToCluster(id, nil) }

// checkSilentAddresses asks the node at index about the addresses that have not named the client's cluster.
// If one is unknown to it, a POST fails with ErrWrongCluster, and the first GET logs a warning. So does a POST if that
// node's own address is unknown too.
func (c *Client) checkSilentAddresses(ctx context.Context, index int, method string) error {
	bound, isRefused := c.cluster.Load(), method != http.MethodGet || c.refusesUnknownAddresses.Load()
	if bound == nil || len(bound.silentIndexes) == 0 || c.options.AcceptsUnknownAddresses || !isRefused && c.hasWarned.Load() {
		return nil
	}
	unknownIndexes, err := c.findUnknownAddresses(ctx, index, slices.Concat(bound.silentIndexes, []int{index}))
	if err != nil {
		return err
	}
	// If the node that answers is unknown too, the client uses other addresses than the cluster, as through tunnels.
	if last := len(unknownIndexes) - 1; last >= 0 && unknownIndexes[last] == index {
		unknownIndexes, isRefused = unknownIndexes[:last], false
	}
	if isRefused {
		// A slow or joining node gets the whole probeTimeout.
		probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		unknownIndexes = syncutil.FilterConcurrently(unknownIndexes, func(index int) bool {
			for c.probeNode(probeContext, index).err != nil {
				if syncutil.Sleep(probeContext, retryDelay) != nil {
					return true
				}
			}
			return false
		})
	}
	var unknown []string
	for _, index := range unknownIndexes {
		unknown = append(unknown, c.baseURLs[index])
	}
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case len(unknown) == 0:
		c.cluster.Store(&boundCluster{id: bound.id})
	case isRefused:
		return Errorf(ErrWrongCluster, "cluster %s answers at %s, but has no node at %s, so it may not be the intended one; %s%s",
			bound.id, c.baseURLs[index], strings.Join(unknown, ", "), UnknownAddressAdvice, bound.id)
	case !c.hasWarned.Swap(true):
		slog.Warn("the cluster that answers has no node at some admin addresses, so it may not be the intended one", "cluster", bound.id, "addresses", unknown)
	}
	return nil
}

// findUnknownAddresses returns those of silentIndexes at which the cluster of the node at index has never had a node.
func (c *Client) findUnknownAddresses(ctx context.Context, index int, silentIndexes []int) ([]int, error) {
	body, err := c.sendWhileResponsive(ctx, listAddressesRoute.Method, index, listAddressesRoute.Path, nil)
	if errors.Is(err, ErrNotFound) {
		return nil, nil // Release 0.3.0 lacks the route, and must stay operable with dead nodes.
	}
	var known []string
	if err == nil {
		err = json.Unmarshal(body, &known)
	}
	if err != nil {
		return nil, fmt.Errorf("list the admin addresses of the cluster: %w", err)
	}
	getAddress := func(index int) string {
		_, address, _ := strings.Cut(c.baseURLs[index], "://")
		return address
	}
	unknownIndexes := slices.DeleteFunc(slices.Clone(silentIndexes), func(index int) bool { return slices.Contains(known, getAddress(index)) })
	if len(unknownIndexes) == 0 {
		return nil, nil
	}
	// One side may have a name where the other has an IP address.
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return syncutil.FilterConcurrently(unknownIndexes, func(index int) bool {
		endpoints := resolveAddress(ctx, getAddress(index))
		return len(endpoints) == 0 || len(syncutil.FilterConcurrently(known, func(address string) bool {
			return slices.ContainsFunc(resolveAddress(ctx, address), func(endpoint string) bool { return slices.Contains(endpoints, endpoint) })
		})) == 0
	}), nil
}

// resolveAddress returns the IP:PORT pairs of address, or none if its host does not resolve.
func resolveAddress(ctx context.Context, address string) (endpoints []string) {
	host, port, _ := net.SplitHostPort(address)
	ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	for _, ip := range ips {
		endpoints = append(endpoints, net.JoinHostPort(ip.Unmap().String(), port))
	}
	return endpoints
}
