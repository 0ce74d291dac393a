// Package commands tests the commands and limits of the client port against real clusters.
package commands

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// connection sends exactly the given commands to one node, without redirects or retries.
type connection struct {
	t       *testing.T
	socket  net.Conn
	replies *resp.ReplyReader
}

func dialNode(t *testing.T, node *devcluster.Node) *connection {
	t.Helper()
	socket, err := net.Dial("tcp", node.ClientAddress)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return &connection{t: t, socket: socket, replies: resp.NewReplyReader(socket)}
}

// runPipeline sends commands, whose arguments are separated by spaces, and returns their replies.
func (c *connection) runPipeline(commands ...string) (replies []resp.Reply) {
	c.t.Helper()
	var request []byte
	for _, command := range commands {
		request = resp.AppendCommand(request, strings.Fields(command)...)
	}
	_ = c.socket.SetDeadline(time.Now().Add(clustertest.Timeout))
	if _, err := c.socket.Write(request); err != nil {
		c.t.Fatal(err)
	}
	for _, command := range commands {
		reply, err := c.replies.ReadReply()
		if err != nil {
			c.t.Fatalf("%.100s: %v", command, err)
		}
		replies = append(replies, cloneReply(reply))
	}
	return replies
}

// cloneReply copies the text of reply, which the next read overwrites.
func cloneReply(reply resp.Reply) resp.Reply {
	reply.Text = bytes.Clone(reply.Text)
	for index, element := range reply.Elements {
		reply.Elements[index] = cloneReply(element)
	}
	return reply
}

// checkReply returns an error unless the reply to command starts with prefix.
func (c *connection) checkReply(command, prefix string) error {
	if reply := c.runPipeline(command)[0].String(); !strings.HasPrefix(reply, prefix) {
		return fmt.Errorf("reply to %.100s = %.300s, expected the prefix %s", command, reply, prefix)
	}
	return nil
}

func (c *connection) expectReply(command, prefix string) {
	c.t.Helper()
	if err := c.checkReply(command, prefix); err != nil {
		c.t.Fatal(err)
	}
}

// writeKeys sets key:0 to key:keyCount-1, of which every second one gets the prefix {tag}.
func writeKeys(t *testing.T, cluster *clustertest.Cluster, keyCount int) {
	keys := make([]string, keyCount)
	for index := range keys {
		keys[index] = fmt.Sprintf("%skey:%d", []string{"", "{tag}"}[index%2], index)
	}
	setKeys(t, cluster, keys)
}

// setKeys sets each key to its index in keys.
func setKeys(t *testing.T, cluster *clustertest.Cluster, keys []string) {
	client := cluster.NewClient()
	clustertest.WaitUntil(t, func() error {
		_, err := client.Pipelined(t.Context(), func(pipeline redis.Pipeliner) error {
			for index, key := range keys {
				pipeline.Set(t.Context(), key, index, 0)
			}
			return nil
		})
		return err
	})
	cluster.Must(client.Close())
}
