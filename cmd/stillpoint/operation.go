package main

import (
	"crypto/rand"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

// stalledOperationTimeout is how long an operation waits when only groups without a majority remain.
const stalledOperationTimeout = 30 * time.Second

// runOperation repeats request until the cluster has carried it out, and then prints summary.
func runOperation[Request any](command *cobra.Command, connection *adminFlags, route admin.Route[Request, membership.Progress], request Request, summary string) error {
	client, err := connection.newClient()
	if err != nil {
		return err
	}
	defer client.Close()
	display := newProgress(command)
	defer display.Finish()
	for progressTime := time.Now(); ; {
		progress, err := route.Call(command.Context(), client, request)
		switch {
		case err != nil:
			return err
		case progress.IsDone:
			display.Finish()
			return printResult(command, progress, func(output io.Writer) { _, _ = fmt.Fprintln(output, summary) })
		case progress.UnavailableCount == 0 || progress.UnavailableCount < progress.ReplicaCount:
			progressTime = time.Now()
		case time.Since(progressTime) > stalledOperationTimeout:
			return fmt.Errorf("%d shards cannot move because they have no majority; start their nodes again, or run `stillpoint shard recover`", progress.UnavailableCount)
		}
		display.Update("the node still has %d replicas and leads %d", progress.ReplicaCount, progress.LeaderCount)
	}
}

func parseNodeID(text string) (base.NodeID, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil || id == 0 {
		return 0, newUsageError("NODE_ID is %q, expected a positive integer from `stillpoint status`", text)
	}
	return base.NodeID(id), nil
}

// buildNodeRequest completes request with a new request id and, unless it has a zone, the node in arguments.
func buildNodeRequest(request membership.NodeRequest, arguments []string) (_ membership.NodeRequest, subject string, err error) {
	request.RequestID = rand.Text()
	if (request.Zone == "") == (len(arguments) == 0) {
		return request, "", newUsageError("give either NODE_ID or --zone")
	}
	if request.Zone != "" {
		return request, "Zone " + request.Zone, nil
	}
	request.Node, err = parseNodeID(arguments[0])
	return request, fmt.Sprint("Node ", request.Node), err
}
