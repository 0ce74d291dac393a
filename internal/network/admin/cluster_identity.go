package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// clusterHeader names the node's cluster in a response, and the intended cluster in a request.
	clusterHeader = "Stillpoint-Cluster"
	// joiningClusterHeader names the cluster that an empty server waits to join, when it refuses a request.
	joiningClusterHeader = "Stillpoint-Joining-Cluster"
	// identificationDelay is how much longer than the first address the others may take to name their cluster.
	identificationDelay = 250 * time.Millisecond
)

// refuseOtherClusters makes an address that now belongs to another cluster harmless.
func (s *Server) refuseOtherClusters(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var clusterID string
		if s.options.GetClusterID != nil {
			clusterID = s.options.GetClusterID()
		}
		if clusterID != "" {
			writer.Header().Set(clusterHeader, clusterID)
		}
		switch expected := request.Header.Get(clusterHeader); {
		case expected == "" || strings.EqualFold(expected, clusterID):
			next.ServeHTTP(writer, request)
		case clusterID == "":
			if s.options.GetJoiningClusterID != nil {
				writer.Header().Set(joiningClusterHeader, s.options.GetJoiningClusterID())
			}
			writeError(writer, Errorf(ErrUnavailable, "this node is in no cluster, expected cluster %s", expected))
		default:
			if request.Method == http.MethodPost {
				auditRefusal(request, "", "cluster")
			}
			writeError(writer, Errorf(ErrWrongCluster, "this node is in cluster %s, expected cluster %s", clusterID, expected))
		}
	})
}

// GetClusterID returns the only cluster that the client calls: ClientOptions.ClusterID, or else the
// first that has answered. It is "" until then.
func (c *Client) GetClusterID() string {
	if bound := c.cluster.Load(); bound != nil {
		return bound.id
	}
	return ""
}

// boundCluster is the only cluster that a client calls.
type boundCluster struct {
	id string
	// silentIndexes are the addresses that have not named id, and that checkSilentAddresses has not accepted yet.
	silentIndexes []int
}

func (c *Client) bindToCluster(id string, silentIndexes []int) {
	if id != "" {
		c.cluster.CompareAndSwap(nil, &boundCluster{id, silentIndexes})
	}
}

// identifyCluster probes all addresses, and fails if they belong to different clusters. It returns
// the index of the first address that has answered.
func (c *Client) identifyCluster(ctx context.Context) (int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, startTime := make(chan probeResult, len(c.baseURLs)), time.Now()
	for index := range c.baseURLs {
		go func() { results <- c.probeNode(ctx, index) }()
	}
	var responsive []probeResult
	var failures []error
	var silentIndexes []int
	addressesByCluster := map[string][]string{}
	for range c.baseURLs {
		result := <-results
		if result.clusterID == "" {
			silentIndexes = append(silentIndexes, result.index)
		}
		if result.err != nil {
			failures = append(failures, result.err)
			continue
		}
		if len(responsive) == 0 {
			time.AfterFunc(identificationDelay+min(time.Since(startTime), identificationDelay), cancel)
		}
		responsive = append(responsive, result)
		if result.clusterID != "" {
			addressesByCluster[result.clusterID] = append(addressesByCluster[result.clusterID], c.baseURLs[result.index])
		}
	}
	if len(responsive) == 0 {
		return 0, describeProbeFailures(failures)
	}
	if len(addressesByCluster) > 1 {
		var descriptions []string
		for _, id := range slices.Sorted(maps.Keys(addressesByCluster)) {
			descriptions = append(descriptions, fmt.Sprintf("%s at %s", id, strings.Join(addressesByCluster[id], ", ")))
		}
		return 0, Errorf(ErrWrongCluster, "the admin addresses belong to different clusters: %s; correct --admin, or select one with --cluster", strings.Join(descriptions, "; "))
	}
	// The order of the addresses decides, so that `init` reaches a new server that precedes a stale entry.
	preferredIndex := int(c.preferredIndex.Load())
	getRank := func(result probeResult) int {
		return (result.index - preferredIndex + len(c.baseURLs)) % len(c.baseURLs)
	}
	first := slices.MinFunc(responsive, func(a, b probeResult) int { return getRank(a) - getRank(b) })
	slices.Sort(silentIndexes)
	c.bindToCluster(first.clusterID, silentIndexes)
	return first.index, nil
}

// describeProbeFailures reports ErrWrongCluster only if every address is in another cluster.
func describeProbeFailures(failures []error) error {
	examples := errors.Join(failures[:min(len(failures), 3)]...)
	if slices.ContainsFunc(failures, func(err error) bool { return !errors.Is(err, ErrWrongCluster) }) {
		return Errorf(ErrUnavailable, "no admin address responds; check --admin and that the servers run: %w", examples)
	}
	return Errorf(ErrWrongCluster, "%w", examples)
}

// CheckAddressesHaveJoined fails if an address answers and is not in the client's cluster. Without
// it, `init` of new servers would succeed through a stale address of an existing cluster.
func (c *Client) CheckAddressesHaveJoined(ctx context.Context) error {
	var probes errgroup.Group
	for index := range c.baseURLs {
		probes.Go(func() error {
			if err := c.probeNode(ctx, index).err; errors.Is(err, ErrWrongCluster) || errors.Is(err, ErrUnavailable) {
				return err
			}
			return nil
		})
	}
	return probes.Wait()
}
