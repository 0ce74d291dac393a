// Package console serves the read-only web console. The page is static; it polls the admin API.
package console

import (
	"cmp"
	"context"
	"embed"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/window"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

const (
	// maxSampledNodeCount keeps the cost of an open console independent of the cluster's size.
	maxSampledNodeCount = 16
	sampleTimeout       = time.Second
)

//go:embed static
var files embed.FS

// LatencyRoute returns the recent write latency of a sample of the nodes.
var LatencyRoute = admin.Route[admin.Empty, Latency]{Method: http.MethodGet, Path: "/v1/latency", Role: auth.RoleAny}

var listSamplesMethod = transport.Method[struct{}, []window.Sample]{Name: "console.samples"}

var errNotMember = errors.New("the caller is not a member of this cluster")

// Latency is the response of LatencyRoute.
type Latency struct {
	Time time.Time `json:"time"`
	// SampledNodeCount is the number of nodes whose writes Points covers.
	SampledNodeCount int `json:"sampled_node_count"`
	// Nodes lists the nodes that were called.
	Nodes []SampledNode `json:"nodes"`
	// Points has one element for each second with writes, oldest first.
	Points []Point `json:"points"`
	// Pauses covers all nodes, in no order.
	Pauses []Pause `json:"pauses"`
}

// SampledNode is a node that was asked for its latency.
type SampledNode struct {
	ID           base.NodeID `json:"id"`
	AdminAddress string      `json:"admin_address"`
	HasAnswered  bool        `json:"has_answered"`
}

// Point summarizes the writes that arrived in one second.
type Point struct {
	UnixSecond int64   `json:"unix_second"`
	WriteCount uint64  `json:"write_count"`
	P50Millis  float64 `json:"p50_ms"`
	P99Millis  float64 `json:"p99_ms"`
}

// HandleFiles serves the page at "/".
func HandleFiles(server *admin.Server) {
	serveFile := func(writer http.ResponseWriter, request *http.Request) {
		// Node addresses and failure reasons are inserted as text. This policy is a second defense.
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'")
		http.ServeFileFS(writer, request, files, "static/"+cmp.Or(request.PathValue("name"), "index.html"))
	}
	server.HandleHTTP("GET /{$}", auth.RoleAny, http.HandlerFunc(serveFile))
	server.HandleHTTP("GET /console/{name}", auth.RoleAny, http.HandlerFunc(serveFile))
}

// HandleLatency serves LatencyRoute, and this node's samples to its peers.
func HandleLatency(server *admin.Server, peers *transport.Transport, getTopology func() *topology.Topology) {
	listSamplesMethod.Handle(peers, func(_ context.Context, from base.NodeID, _ struct{}) ([]window.Sample, error) {
		if from == 0 {
			return nil, errNotMember
		}
		return window.Default.ListSamples(), nil
	})
	LatencyRoute.Handle(server, func(ctx context.Context, _ admin.Empty) (Latency, error) {
		ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
		defer cancel()
		var mutex sync.Mutex
		var calls sync.WaitGroup
		var series [][]window.Sample
		nodes, pauses := selectNodes(getTopology().Nodes), []Pause{}
		for index, node := range nodes {
			calls.Go(func() {
				// A node that does not answer is left out of SampledNodeCount.
				if samples, err := listSamplesMethod.Call(ctx, peers, node.ID, struct{}{}); err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					series, nodes[index].HasAnswered = append(series, samples), true
				}
			})
			calls.Go(func() {
				reported, _ := listPausesMethod.Call(ctx, peers, node.ID, struct{}{})
				mutex.Lock()
				defer mutex.Unlock()
				pauses = append(pauses, reported...)
			})
		}
		calls.Wait()
		return Latency{Time: time.Now(), SampledNodeCount: len(series), Nodes: nodes, Points: mergeSeries(series), Pauses: pauses}, nil
	})
}

// selectNodes returns up to maxSampledNodeCount nodes that are up, evenly spaced by id.
func selectNodes(nodes []*topology.Node) []SampledNode {
	selected := []SampledNode{}
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *topology.Node) bool { return node.IsDown })
	count := min(len(nodes), maxSampledNodeCount)
	for index := range count {
		node := nodes[index*len(nodes)/count]
		selected = append(selected, SampledNode{ID: node.ID, AdminAddress: node.AdminAddress})
	}
	return selected
}

func mergeSeries(series [][]window.Sample) []Point {
	histograms := map[int64]window.Histogram{}
	for _, sample := range slices.Concat(series...) {
		sum := histograms[sample.UnixSecond]
		sum.Add(&sample.Counts)
		histograms[sample.UnixSecond] = sum
	}
	points := []Point{}
	for _, second := range slices.Sorted(maps.Keys(histograms)) {
		histogram := histograms[second]
		points = append(points, Point{
			UnixSecond: second, WriteCount: histogram.CountWrites(),
			P50Millis: 1000 * histogram.EstimateQuantile(0.5).Seconds(), P99Millis: 1000 * histogram.EstimateQuantile(0.99).Seconds(),
		})
	}
	return points
}
