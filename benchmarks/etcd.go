package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

const (
	etcdMemberCount     = 3
	etcdConnectionCount = 16
	// etcdPreloadBatch is etcd's default limit of operations in a transaction.
	etcdPreloadBatch = 128
)

// etcdClient calls the leader's gRPC methods. The three that it needs take only length-delimited
// fields, so etcd's client, which depends on another version of the Raft library, is not imported.
type etcdClient struct {
	ctx         context.Context
	url         string
	connections [etcdConnectionCount]*http.Transport
}

// runEtcd runs three members with an 8 GB quota and no history compaction, and sends single Puts to the leader.
func runEtcd(t *trial, config workload.Config) (*workload.Report, error) {
	ports, err := devcluster.ReservePorts(0, 2*etcdMemberCount)
	if err != nil {
		return nil, err
	}
	defer ports.Release()
	var servers processSet
	defer servers.killAll()
	client := &etcdClient{ctx: t.ctx}
	client.url, err = startEtcd(t, &servers, ports.FirstPort)
	if err != nil {
		return nil, err
	}
	for index := range client.connections {
		client.connections[index] = &http.Transport{Protocols: new(http.Protocols)}
		client.connections[index].Protocols.SetUnencryptedHTTP2(true)
		defer client.connections[index].CloseIdleConnections()
		if err := client.call(index, "KV/Put", appendField(nil, 1, []byte("connect")), io.Discard); err != nil {
			return nil, err
		}
	}
	if config.ShouldPreload {
		if err := client.preload(config); err != nil {
			return nil, err
		}
		config.ShouldPreload = false
	}
	return t.runLoad(config, workload.Target{
		Send: client.send, ReadServerCPU: servers.readCPU,
		TakeSnapshot: func(context.Context) (workload.Snapshot, error) {
			return timeSnapshot(func() error { return client.saveSnapshot(filepath.Join(t.directory, "etcd-snapshot")) })
		},
	})
}

func startEtcd(t *trial, servers *processSet, firstPort int) (leaderURL string, err error) {
	getURL := func(offset int) string { return fmt.Sprintf("http://127.0.0.1:%d", firstPort+offset) }
	var members []string
	for index := range etcdMemberCount {
		members = append(members, fmt.Sprintf("member%d=%s", index, getURL(2*index+1)))
	}
	for index := range etcdMemberCount {
		name, clientURL, peerURL := fmt.Sprintf("member%d", index), getURL(2*index), getURL(2*index+1)
		err := servers.start(filepath.Join(t.directory, name), "etcd", "--name", name, "--quota-backend-bytes", "8589934592",
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL, "--listen-peer-urls", peerURL,
			"--initial-advertise-peer-urls", peerURL, "--initial-cluster", strings.Join(members, ","), "--log-level", "error")
		if err != nil {
			return "", err
		}
	}
	ctx, cancel := context.WithTimeout(t.ctx, time.Minute)
	defer cancel()
	member, poller := 0, http.Client{Timeout: time.Second}
	err = devcluster.WaitUntil(ctx, func() error {
		member++
		leaderURL = getURL(2 * (member % etcdMemberCount))
		response, err := poller.Get(leaderURL + "/metrics")
		if err != nil {
			return err
		}
		defer func() { _ = response.Body.Close() }()
		if metrics, _ := io.ReadAll(response.Body); !bytes.Contains(metrics, []byte("\netcd_server_is_leader 1")) {
			return errors.New("etcd has no leader")
		}
		return nil
	})
	return leaderURL, err
}

// appendField appends a length-delimited protobuf field.
func appendField(message []byte, number byte, value []byte) []byte {
	return base.AppendBytes(append(message, number<<3|2), value)
}

func encodePut(key, value []byte) []byte { return appendField(appendField(nil, 1, key), 2, value) }

func (c *etcdClient) call(connection int, method string, message []byte, output io.Writer) error {
	body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	request, err := http.NewRequestWithContext(c.ctx, http.MethodPost, c.url+"/etcdserverpb."+method, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Content-Type": {"application/grpc"}, "Te": {"trailers"}}
	response, err := c.connections[connection%etcdConnectionCount].RoundTrip(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if _, err := io.Copy(output, response.Body); err != nil {
		return err
	}
	if response.Trailer.Get("Grpc-Status") != "0" {
		return fmt.Errorf("etcd %s: %s%s", method, response.Header.Get("Grpc-Message"), response.Trailer.Get("Grpc-Message"))
	}
	return nil
}

// send translates a SET into a Put.
func (c *etcdClient) send(_ *clusterclient.Batch, request *clusterclient.Request) {
	go func() {
		// The lines are *3, $3, SET, the key's length, the key, the value's length, and the value.
		lines := bytes.SplitN(request.Command, []byte("\r\n"), 7)
		err := c.call(int(request.Affinity), "KV/Put", encodePut(lines[4], lines[6][:len(lines[6])-2]), io.Discard)
		request.OnDone(new(clusterclient.Batch), resp.Reply{Kind: resp.KindSimpleString}, err)
	}()
}

// preload writes the workload's keys in transactions, which is much faster than single Puts.
func (c *etcdClient) preload(config workload.Config) error {
	keyspace := workload.NewKeyspace(config, 0, 0)
	var calls errgroup.Group
	calls.SetLimit(64)
	for first := 0; first < config.KeyCount; first += etcdPreloadBatch {
		calls.Go(func() error {
			var transaction []byte
			value := make([]byte, config.ValueSizes[0].Bytes)
			for key := first; key < min(first+etcdPreloadBatch, config.KeyCount); key++ {
				_, _ = rand.Read(value) // never fails
				// TxnRequest.success and RequestOp.request_put both have field number 2.
				transaction = appendField(transaction, 2, appendField(nil, 2, encodePut(keyspace.AppendName(nil, uint32(key)), value)))
			}
			return c.call(first/etcdPreloadBatch, "KV/Txn", transaction, io.Discard)
		})
	}
	return calls.Wait()
}

// saveSnapshot does the I/O of `etcdctl snapshot save`, on a connection of its own.
func (c *etcdClient) saveSnapshot(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	separate := *c
	separate.connections[0] = c.connections[0].Clone()
	defer separate.connections[0].CloseIdleConnections()
	return errors.Join(separate.call(0, "Maintenance/Snapshot", nil, file), file.Sync(), file.Close())
}
