package nodesim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

// requestTimeout ends the resends of a request.
const requestTimeout = 2 * time.Second

// client is a cluster client on a host of its own.
type client struct {
	*clusterclient.Client
	site  *site
	trace *slog.Logger
}

type response struct {
	resp.Reply
	// err is set if the request got no final reply.
	err         error
	isAmbiguous bool
}

func (r response) isSuccess() bool { return r.err == nil && r.Kind != resp.KindError }

func (s *site) connectClient(host string) (client, error) {
	connected, err := clusterclient.Connect(s.ctx, clusterclient.Options{
		Addresses: listAddresses(s.listMachines(), clientPort), ConnectionsPerNode: 2, Dial: s.network.NewSockets(host).Dial,
	})
	return client{connected, s, s.Trace.With("host", host, "site", s.subnet)}, err
}

// send routes a command by its first argument, and resends it until timeout.
func (c client) send(timeout time.Duration, arguments ...string) response {
	startTime, responses := time.Now(), make(chan response, 1)
	request := &clusterclient.Request{
		Command: resp.AppendCommand(nil, arguments...), Slot: base.ComputeSlot([]byte(arguments[1])),
		IsRead: slices.Contains(arguments, "GET"), Affinity: rand.Uint32(), Deadline: startTime.Add(timeout),
	}
	request.OnDone = func(_ *clusterclient.Batch, reply resp.Reply, err error) {
		responses <- response{cloneReply(reply), err, request.IsAmbiguous}
	}
	var batch clusterclient.Batch
	c.Send(&batch, request)
	batch.Flush()
	received := <-responses
	c.trace.Debug("request", "command", fmt.Sprintf("%.40s", arguments), "duration", time.Since(startTime),
		"reply", fmt.Sprintf("%.200s", received.Reply), "error", received.err, "is_ambiguous", received.isAmbiguous)
	if roles := c.site.roles.Load(); roles != nil && (received.isSuccess() || received.HasErrorCode("GUARDFAILED")) {
		if err := roles.observeAnswer(c.site, startTime); err != nil {
			c.site.fail(err)
		}
	}
	return received
}

func cloneReply(reply resp.Reply) resp.Reply {
	reply.Text, reply.Elements = bytes.Clone(reply.Text), slices.Clone(reply.Elements)
	for index, element := range reply.Elements {
		reply.Elements[index] = cloneReply(element)
	}
	return reply
}

// execute sends a command that must succeed.
func (c client) execute(arguments ...string) (resp.Reply, error) {
	received := c.send(30*time.Second, arguments...)
	if !received.isSuccess() {
		return resp.Reply{}, fmt.Errorf("%s %s fails in a healthy cluster: %w", arguments[0], arguments[1], cmp.Or(received.err, errors.New(received.String())))
	}
	return received.Reply, nil
}

// readState reads all keys of a cluster that takes no writes.
func (c client) readState() (state, error) {
	read := state{}
	for cursor := "0"; ; {
		page, err := c.execute("CLUSTERSCAN", cursor, "COUNT", "200")
		if err != nil {
			return nil, err
		}
		keys := page.Elements[1].Elements
		values := make([]resp.Reply, len(keys))
		var group errgroup.Group
		for index, key := range keys {
			group.Go(func() (err error) {
				values[index], err = c.execute("GET", string(key.Text))
				return err
			})
		}
		err = group.Wait()
		for index, value := range values {
			if value.Kind == resp.KindBulkString {
				read[string(keys[index].Text)] = string(value.Text)
			}
		}
		if cursor = string(page.Elements[0].Text); cursor == "0" || err != nil {
			return read, err
		}
	}
}
