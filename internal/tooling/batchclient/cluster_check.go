package batchclient

import (
	"context"
	"errors"
	"strings"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base"
)

var errOtherCluster = errors.New("from this machine, a client address of the cluster leads to another cluster")

// NewClusterCheck returns a redis.ClusterOptions.OnConnect that refuses the nodes of other clusters than clusterID.
func NewClusterCheck(clusterID string) func(context.Context, *redis.Conn) error {
	return func(ctx context.Context, connection *redis.Conn) error {
		name, err := connection.ClusterMyID(ctx).Result()
		if err == nil && !strings.HasPrefix(name, base.FormatNodeNamePrefix(clusterID)) {
			return errOtherCluster
		}
		return err
	}
}
