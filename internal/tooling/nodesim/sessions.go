package nodesim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/nodesim/device"
)

// runSession pipelines watched transactions between two keys of one slot, whose sum must stay 0.
func runSession(r *round, random *rand.Rand) error {
	prefix := r.formatKey(scratchPrefix, fmt.Sprintf("{%d}", random.Uint64()))
	debit, credit := prefix+"debit", prefix+"credit"
	pipeline := [][]string{
		{"WATCH", debit}, {"MULTI"}, {"DECR", debit}, {"INCR", credit}, {"EXEC"}, {"MGET", debit, credit},
		{"MULTI"}, {"INCRBY", credit, "7"}, {"DECRBY", debit, "7"}, {"EXEC"}, {"MGET", debit, credit},
	}
	sockets := r.network.NewSockets(clientHosts[0])
	for endTime := time.Now().Add(3 * time.Second); time.Now().Before(endTime); time.Sleep(50 * time.Millisecond) {
		replies, err := sendPipeline(r.ctx, sockets, r.clients[0].GetLeaderAddress(base.ComputeSlot([]byte(prefix))), pipeline)
		r.Trace.Debug("request", "pipeline", pipeline, "replies", replies, "error", err)
		for _, reply := range replies {
			if sum, _ := sumIntegers(reply); sum != 0 {
				return fmt.Errorf("the replies %v to %v show part of a transaction", replies, pipeline)
			}
		}
	}
	return nil
}

// sendPipeline returns the replies that have arrived before the error.
func sendPipeline(ctx context.Context, sockets *device.Sockets, address string, pipeline [][]string) (replies []resp.Reply, err error) {
	connection, err := sockets.Dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	var encoded []byte
	for _, command := range pipeline {
		encoded = resp.AppendCommand(encoded, command...)
	}
	_, err = connection.Write(encoded)
	err = errors.Join(err, connection.SetDeadline(time.Now().Add(requestTimeout)))
	for reader := resp.NewReplyReader(connection); err == nil && len(replies) < len(pipeline); {
		var reply resp.Reply
		if reply, err = reader.ReadReply(); err == nil {
			replies = append(replies, cloneReply(reply))
		}
	}
	return replies, err
}

// sumIntegers adds the elements of an array that are integers, or strings of one.
func sumIntegers(array resp.Reply) (sum int64, count int) {
	for _, element := range array.Elements {
		if parsed, isInteger := base.ParseInteger(element.Text); isInteger || element.Kind == resp.KindInteger {
			sum, count = sum+parsed+element.Integer, count+1
		}
	}
	return sum, count
}
