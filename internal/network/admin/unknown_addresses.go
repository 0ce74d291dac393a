package admin

import (
	"cmp"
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
// is down. A silent address is therefore accepted only if the answering cluster has, or had, a node there. An empty server
// may be waiting for `init` of the intended cluster, so it is accepted only if it waits to join the answering one.

// UnknownAddressAdvice precedes the cluster's id at the end of the error for an address that the cluster does not know.
const UnknownAddressAdvice = "correct --admin, or give --cluster "

// NodeAddresses has the admin addresses of a cluster's members, and of the nodes that have left it most recently.
type NodeAddresses struct {
	Members []string `json:"members"`
	Former  []string `json:"former"`
}

// listAddressesRoute returns Options.ListAdminAddresses. It needs no coordinator.
var listAddressesRoute = Route[Empty, NodeAddresses]{Method: http.MethodGet, Path: "/v1/node-addresses", Role: auth.RoleAny}

// RefuseUnknownAddresses makes a GET fail like a POST if an address is silent and unknown to the cluster. A caller
// needs it if it acts on the response.
func (c *Client) RefuseUnknownAddresses() { c.refusesUnknownAddresses.Store(true) }

// SelectCluster has the effect of ClientOptions.ClusterID on a client that has reached no cluster yet.
func (c *Client) SelectCluster(id string) { c.bindToCluster(id, nil) }

// checkSilentAddresses asks the node at index about the addresses that have not named the client's cluster.
// If one is unknown to it, a POST fails with ErrWrongCluster, and the first GET logs a warning. So does a POST if that
// node's own address is unknown too. A POST also fails if an address that is not a member's answers late for another cluster.
func (c *Client) checkSilentAddresses(ctx context.Context, index int, method string) error {
	bound, isRefused := c.cluster.Load(), method != http.MethodGet || c.refusesUnknownAddresses.Load()
	if bound == nil || len(bound.silentIndexes) == 0 || c.options.AcceptsUnknownAddresses || !isRefused && c.hasWarned.Load() {
		return nil
	}
	known, err := c.listNodeAddresses(ctx, index)
	if errors.Is(err, ErrNotFound) {
		c.cluster.Store(&boundCluster{id: bound.id}) // Release 0.3.0 lacks the route, and must stay operable with dead nodes.
		return nil
	} else if err != nil {
		return fmt.Errorf("list the admin addresses of the cluster: %w", err)
	}
	// If the node that answers is unknown too, the client uses other addresses than the cluster, as through tunnels.
	usesTunnels := len(c.findUnknownAddresses(ctx, []int{index}, slices.Concat(known.Members, known.Former))) > 0
	nonMemberIndexes := c.findUnknownAddresses(ctx, bound.silentIndexes, known.Members)
	unknownIndexes := c.findUnknownAddresses(ctx, nonMemberIndexes, known.Former)
	if isRefused {
		silentIndexes, err := c.probeSilentAddresses(ctx, nonMemberIndexes, func(index int) bool { return !usesTunnels && slices.Contains(unknownIndexes, index) })
		if err != nil {
			return err
		}
		unknownIndexes = slices.DeleteFunc(unknownIndexes, func(index int) bool { return !slices.Contains(silentIndexes, index) })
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
	case isRefused && !usesTunnels:
		return Errorf(ErrWrongCluster, "cluster %s answers at %s, but has no node at %s, so it may not be the intended one; %s%s",
			bound.id, c.baseURLs[index], strings.Join(unknown, ", "), UnknownAddressAdvice, bound.id)
	case !c.hasWarned.Swap(true):
		slog.Warn("the cluster that answers has no node at some admin addresses, so it may not be the intended one", "cluster", bound.id, "addresses", unknown)
	}
	if isRefused {
		c.cluster.Store(&boundCluster{id: bound.id})
	}
	return nil
}

// probeSilentAddresses returns the indexes that do not name the client's cluster within probeTimeout, and fails if one names
// another cluster. It repeats a failed probe if isRequired, because that node may be starting or joining.
func (c *Client) probeSilentAddresses(ctx context.Context, indexes []int, isRequired func(index int) bool) (silentIndexes []int, err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	conflicts := make([]error, len(c.baseURLs))
	silentIndexes = syncutil.FilterConcurrently(indexes, func(index int) bool {
		for {
			err := c.probeNode(ctx, index).err
			if refusal, isRefusal := errors.AsType[*statusError](err); isRefusal && strings.EqualFold(refusal.joiningClusterID, c.GetClusterID()) {
				return false
			}
			if errors.Is(err, ErrWrongCluster) {
				conflicts[index] = err
			}
			if err == nil || conflicts[index] != nil || !isRequired(index) || syncutil.Sleep(ctx, retryDelay) != nil {
				return err != nil
			}
		}
	})
	if conflict := cmp.Or(conflicts...); conflict != nil {
		return nil, Errorf(ErrWrongCluster, "the admin addresses belong to different clusters: %w; correct --admin, or select one with --cluster", conflict)
	}
	return silentIndexes, nil
}

func (c *Client) listNodeAddresses(ctx context.Context, index int) (known NodeAddresses, err error) {
	body, err := c.sendWhileResponsive(ctx, listAddressesRoute.Method, index, listAddressesRoute.Path, nil)
	if err == nil {
		err = json.Unmarshal(body, &known)
	}
	return known, err
}

// findUnknownAddresses returns those of silentIndexes whose address is not in known.
func (c *Client) findUnknownAddresses(ctx context.Context, silentIndexes []int, known []string) []int {
	getAddress := func(index int) string {
		_, address, _ := strings.Cut(c.baseURLs[index], "://")
		return address
	}
	unknownIndexes := slices.DeleteFunc(slices.Clone(silentIndexes), func(index int) bool { return slices.Contains(known, getAddress(index)) })
	if len(unknownIndexes) == 0 || len(known) == 0 {
		return unknownIndexes
	}
	// One side may have a name where the other has an IP address.
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return syncutil.FilterConcurrently(unknownIndexes, func(index int) bool {
		endpoints := resolveAddress(ctx, getAddress(index))
		return len(endpoints) == 0 || len(syncutil.FilterConcurrently(known, func(address string) bool {
			return slices.ContainsFunc(resolveAddress(ctx, address), func(endpoint string) bool { return slices.Contains(endpoints, endpoint) })
		})) == 0
	})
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
