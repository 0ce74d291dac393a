package clusterclient

import (
	"context"
	"errors"
	"fmt"
	"net"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
)

var errOtherCluster = errors.New("the client addresses lead to different clusters, or to another cluster than the admin addresses")

// checkCluster fails unless the node behind socket is in Options.ClusterID, or else in the first cluster that was reached.
func (c *Client) checkCluster(ctx context.Context, socket net.Conn) error {
	reply, err := exchange(ctx, socket, "CLUSTER", "MYID")
	if err != nil {
		return err
	}
	prefix := string(reply.Text[:min(len(reply.Text), len(base.FormatNodeNamePrefix("")))])
	if !c.nodeNamePrefix.CompareAndSwap(nil, &prefix) && *c.nodeNamePrefix.Load() != prefix {
		return fmt.Errorf("%s: %w", socket.RemoteAddr(), errOtherCluster)
	}
	return nil
}

// checkAddresses fails if two of Options.Addresses answer for different clusters.
func (c *Client) checkAddresses(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	var probes errgroup.Group
	for _, address := range c.options.Addresses {
		probes.Go(func() error {
			if _, err := c.Call(ctx, address, "PING"); errors.Is(err, errOtherCluster) {
				return err
			}
			return nil
		})
	}
	return probes.Wait()
}
