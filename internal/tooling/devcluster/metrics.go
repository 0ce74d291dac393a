package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
)

// ErrNoMetric means that a node exports no series of the requested name.
var ErrNoMetric = errors.New("no such series")

// ScrapeMetrics returns the text of /metrics. The node must serve it without TLS.
func (n *Node) ScrapeMetrics(ctx context.Context) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.AdminAddress+"/metrics", nil)
	if err != nil {
		return "", err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	text, err := io.ReadAll(response.Body)
	return string(text), errors.Join(err, response.Body.Close())
}

// ReadMetric returns the value of series, which is a metric's name with its labels, if it has any.
func (n *Node) ReadMetric(ctx context.Context, series string) (float64, error) {
	text, err := n.ScrapeMetrics(ctx)
	if err != nil {
		return 0, err
	}
	_, rest, isFound := strings.Cut(text, "\n"+series+" ")
	if !isFound {
		return 0, fmt.Errorf("read metric %s of %s: %w", series, n.AdminAddress, ErrNoMetric)
	}
	value, _, _ := strings.Cut(rest, "\n")
	return strconv.ParseFloat(value, 64)
}
