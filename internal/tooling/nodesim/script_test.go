//go:build nodesim

package nodesim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/identity"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/server/node"
	"github.com/lirawell/stillpoint/internal/tooling/nodesim/device"
)

const (
	scriptKey = "key"
	// refusalDuration exceeds the time after which an accepted disk or a restarted node would serve.
	refusalDuration = 50 * time.Second
	// recordDelay lets every node write a record that is later than a copy of its disk.
	recordDelay = 12 * time.Second
)

// script is a fixed sequence of an operator's steps on a cluster with one shard. A failed step ends the run.
type script struct {
	*round
	// nodes has the replicas of the shard first.
	nodes []*machine
}

// scriptOptions describes the cluster of a script. The zero value has three nodes of this release.
type scriptOptions struct {
	nodeCount      int
	clusterVersion base.ClusterVersion
	subnet         string
}

// runScript runs steps in a process of its own, on a cluster in which scriptKey is "first".
func runScript(t *testing.T, options scriptOptions, steps func(*script)) {
	if !*isInProcess {
		runProcess(t, t.Name(), *seed, 1, "")
		return
	}
	if err := runInBubble(t, Options{Seed: *seed}, func(runOptions Options) error {
		s := &script{round: &round{simulation: &simulation{Options: runOptions, network: device.NewNetwork(), store: device.NewStore()}}}
		s.ctx, s.fail = context.WithCancelCause(context.Background())
		go func() {
			s.formCluster(options)
			steps(s)
			s.fail(nil)
		}()
		if <-s.ctx.Done(); !errors.Is(context.Cause(s.ctx), context.Canceled) {
			return context.Cause(s.ctx)
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
}

func (s *script) require(err error) {
	if err != nil {
		s.fail(fmt.Errorf("%s: %v", describeCaller(), err)) //nolint:errorlint // context.Canceled would count as success.
		select {}
	}
}

// describeCaller returns the lines of the test that have led to a failure.
func describeCaller() string {
	var lines []string
	for line := range strings.Lines(string(debug.Stack())) {
		if _, position, isFound := strings.Cut(line, "/timelines_test.go:"); isFound {
			lines = append(lines, "timelines_test.go:"+strings.Fields(position)[0])
		}
	}
	return strings.Join(lines, " < ")
}

func (s *script) formCluster(options scriptOptions) {
	s.site = &site{simulation: s.simulation, subnet: cmp.Or(options.subnet, productionSubnet), nodeCount: max(options.nodeCount, replicationFactor), config: node.Config{
		DataDirectory: dataDirectory, MemoryBytes: node.MinMemoryBytes, TransactionRetention: time.Hour, ScrubInterval: time.Hour,
		Security: auth.Options{IsInsecure: true}, DeploymentName: "production", RebuildDelay: time.Hour, MaxClusterVersion: options.clusterVersion,
	}}
	for range s.site.nodeCount {
		s.site.addMachine(device.NewDisk())
	}
	s.site.startMachines()
	_, err := callRoute(s.site, membership.InitRoute, membership.InitRequest{ShardCount: 1, ReplicationFactor: replicationFactor, NodeCount: s.site.nodeCount, RepositoryURL: repositoryPath})
	s.require(errors.Join(err, s.site.repair()))
	status, statusErr := s.site.getStatus()
	shards, err := callRoute(s.site, health.ListShardsRoute, admin.Empty{})
	s.require(errors.Join(statusErr, err))
	for _, id := range shards[0].Replicas {
		s.nodes = append(s.nodes, s.site.findMachine(status, id))
	}
	s.nodes = append(s.nodes, slices.DeleteFunc(s.site.listMachines(), func(m *machine) bool { return slices.Contains(s.nodes, m) })...)
	s.write("first", s.nodes...)
	time.Sleep(recordDelay)
}

// selectSite returns a site whose commands reach only machines.
func (s *script) selectSite(machines ...*machine) *site {
	return &site{simulation: s.simulation, machines: machines}
}

// call sends a command to each of machines, from its own host, and returns the first success.
func (s *script) call(machines []*machine, arguments ...string) (value string, err error) {
	for _, m := range machines {
		ctx, cancel := context.WithTimeout(s.ctx, time.Second)
		client := redis.NewClient(&redis.Options{Addr: m.host + clientPort, Dialer: s.network.NewSockets(m.host).Dial, MaxRetries: -1, DialerRetries: 1, DisableIdentity: true, ContextTimeoutEnabled: true})
		command := make([]any, len(arguments))
		for index, argument := range arguments {
			command[index] = argument
		}
		value, callErr := client.Do(ctx, command...).Text()
		cancel()
		if _ = client.Close(); callErr == nil {
			return value, nil
		}
		err = errors.Join(err, callErr)
	}
	return "", err
}

func (s *script) write(value string, machines ...*machine) {
	s.require(retryUntil(repairTimeout, func() error {
		_, err := s.call(machines, "SET", scriptKey, value)
		return err
	}))
}

// expectValue waits until machines serve, and fails unless their first answer is expected.
func (s *script) expectValue(expected string, machines ...*machine) {
	var value string
	s.require(retryUntil(repairTimeout, func() (err error) {
		value, err = s.call(machines, "GET", scriptKey)
		return err
	}))
	if value != expected {
		s.require(fmt.Errorf("value = %q, expected %q", value, expected))
	}
}

// expectRefusal fails if one of machines answers a client within refusalDuration, while it runs.
func (s *script) expectRefusal(machines ...*machine) {
	isRunning := func(m *machine) bool { p, _ := m.getProcess(); return p != nil }
	for deadline := time.Now().Add(refusalDuration); time.Now().Before(deadline) && slices.ContainsFunc(machines, isRunning); time.Sleep(200 * time.Millisecond) {
		for _, command := range [][]string{{"GET", scriptKey}, {"SET", scriptKey, "lost"}} {
			if value, err := s.call(machines, command...); err == nil {
				s.require(fmt.Errorf("reply to %v = %q, expected a refusal", command, value))
			}
		}
	}
}

// expectSupersession fails unless machines exit as excluded without answering a client.
func (s *script) expectSupersession(machines ...*machine) {
	s.expectRefusal(machines...)
	for _, m := range machines {
		if _, err := m.getProcess(); !errors.Is(err, system.ErrLost) {
			s.require(fmt.Errorf("exit error of %s = %v, expected ErrLost", m.host, err)) //nolint:errorlint // err may be nil.
		}
	}
}

// expectExclusion is expectSupersession for machines that start together. Those that exit first can leave the others without a witness.
func (s *script) expectExclusion(machines ...*machine) {
	s.expectRefusal(machines...)
	if !slices.ContainsFunc(machines, func(m *machine) bool { _, err := m.getProcess(); return errors.Is(err, system.ErrLost) }) {
		s.require(errors.New("no server has exited with ErrLost"))
	}
}

// expectReadiness waits until /readyz of m has text.
func (s *script) expectReadiness(m *machine, text string) {
	client := http.Client{Timeout: time.Second, Transport: &http.Transport{DialContext: s.network.NewSockets(m.host).Dial, DisableKeepAlives: true}}
	s.require(retryUntil(repairTimeout, func() error {
		response, err := client.Get("http://" + m.host + adminPort + "/readyz")
		if err != nil {
			return err
		}
		defer func() { _ = response.Body.Close() }()
		if body, _ := io.ReadAll(response.Body); !strings.Contains(string(body), text) {
			return fmt.Errorf("/readyz of %s = %s, expected %q", m.host, body, text)
		}
		return nil
	}))
}

// accept runs `node accept-disk` on machines, and starts those that are stopped.
func (s *script) accept(machines ...*machine) {
	for _, m := range machines {
		s.require(identity.AcceptDisk(m.getDisk(), dataDirectory))
		m.start()
	}
}

// copyDisks returns a function that stops machines, and returns them to their disks of this instant.
func (s *script) copyDisks(machines ...*machine) (rollBack func()) {
	var volumes []*device.Disk
	for _, m := range machines {
		volumes = append(volumes, m.getDisk().Clone())
	}
	return func() {
		for index, m := range machines {
			m.replaceDisk(volumes[index].Clone())
		}
	}
}

// tryRecovery runs `shard recover` on survivor.
func (s *script) tryRecovery(options recovery.Options, survivor *machine) error {
	report, err := runAdminCommand(s.selectSite(survivor), "shard recover", func(ctx context.Context, client *admin.Client) (recovery.Report, error) {
		return runRecovery(ctx, client, options)
	})
	if err == nil && len(report.Shards) == 0 {
		return errors.New("the recovery has found no lost shard")
	}
	return err
}

func (s *script) recoverOn(survivor *machine) {
	s.require(s.tryRecovery(recovery.Options{}, survivor))
}

func (s *script) moveRepository(location string, machines ...*machine) {
	_, err := callRoute(s.selectSite(machines...), snapshot.UpdateSettingsRoute, snapshot.SettingsChange{Repository: &location})
	s.require(err)
}

// separate blocks the links between machines and the other nodes. The operator and the repository reach both sides.
func (s *script) separate(machines ...*machine) (reconnect func()) {
	others := slices.DeleteFunc(s.site.listMachines(), func(m *machine) bool { return slices.Contains(machines, m) })
	return s.blockLinksBetween(listAddresses(machines, ""), listAddresses(others, ""))
}

// failRepository fails each request of machines.
func (s *script) failRepository(machines ...*machine) (repair func()) {
	hosts := listAddresses(machines, "")
	return s.store.AddFault(device.StoreFault{Selects: func(host string) bool { return slices.Contains(hosts, host) }, FailedFraction: 1})
}

// openStore returns the registers of the cluster of m in its first repository.
func (s *script) openStore(m *machine) witness.Store {
	status, err := s.selectSite(m).getStatus()
	s.require(err)
	return (&witness.Client{OpenDriver: s.store.NewClient("").OpenDriver}).GetReaderStore(repositoryPath, status.ClusterID)
}

// expectCauses waits until the entries of the register of store that start a timeline have the causes expected.
func (s *script) expectCauses(store witness.Store, expected ...witness.Cause) {
	s.require(retryUntil(time.Minute, func() error {
		chain, err := store.ReadChain(s.ctx)
		var causes []witness.Cause
		for _, entry := range chain {
			if entry.Cause != witness.CauseMove {
				causes = append(causes, entry.Cause)
			}
		}
		if !slices.Equal(causes, expected) {
			return errors.Join(err, fmt.Errorf("causes = %v, expected %v", causes, expected))
		}
		return nil
	}))
}

func startServers(machines ...*machine) {
	for _, m := range machines {
		m.start()
	}
}
