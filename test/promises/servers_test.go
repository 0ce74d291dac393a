package promises

import (
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

type server struct {
	t                                              *testing.T
	host, clientAddress, peerAddress, adminAddress string
	// namespace is the network namespace of an isolated server.
	namespace string
	// volume holds the data directory, and is a mount point with -tmpfs-size or -isolate.
	volume    string
	arguments []string
	process   *exec.Cmd
	exited    chan struct{}
	isStopped bool
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireProgram(t *testing.T, name string, arguments ...string) {
	t.Helper()
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s %v: %v: %s", name, arguments, err, output)
	}
}

func (s *server) getDataDirectory() string { return filepath.Join(s.volume, "data") }

func (s *server) startProcess() {
	log, err := os.OpenFile(s.volume+".log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	requireNoError(s.t, err)
	defer log.Close()
	process, exited := exec.Command(*binaryPath, s.arguments...), make(chan struct{})
	if s.namespace != "" {
		process = exec.Command("nsenter", append([]string{"--net=/run/netns/" + s.namespace, *binaryPath}, s.arguments...)...)
	}
	process.Stdout, process.Stderr = log, log
	requireNoError(s.t, process.Start())
	s.process, s.exited, s.isStopped = process, exited, false
	go func() {
		_ = process.Wait() // stopProcess reads the exit status.
		close(exited)
	}()
}

func (s *server) sendSignal(signal syscall.Signal) {
	if err := s.process.Process.Signal(signal); err != nil {
		s.t.Errorf("server %s exited by itself before %s: %v", s.volume, formatTime(getTime()), s.process.ProcessState)
	}
}

func (s *server) stopProcess(signal syscall.Signal) {
	s.isStopped = true
	s.sendSignal(signal)
	select {
	case <-s.exited:
	case <-time.After(settleTimeout):
		s.t.Fatalf("server %s did not exit after %v", s.volume, signal)
	}
	if signal == syscall.SIGTERM && !s.process.ProcessState.Success() {
		s.t.Errorf("server %s after SIGTERM: %v", s.volume, s.process.ProcessState)
	}
}

func (s *server) waitForFailure() {
	select {
	case <-s.exited:
	case <-time.After(settleTimeout):
		s.t.Fatalf("server %s still runs after its disk failed", s.volume)
	}
	if s.process.ProcessState.ExitCode() != 1 {
		s.t.Errorf("server %s after its disk failed: %v, expected exit status 1", s.volume, s.process.ProcessState)
	}
}

// reservePorts returns the first of portCount consecutive free ports below the ephemeral range.
// As in the other test packages, the lock on a port is an abstract Unix socket with its number.
func reservePorts(t *testing.T, portCount int) int {
	for {
		first, freeCount := 10000+rand.N(6000), 0
		for ; freeCount < portCount; freeCount++ {
			lock, err := net.Listen("unix", "@stillpoint-port-"+strconv.Itoa(first+freeCount))
			if err != nil {
				break
			}
			t.Cleanup(func() { lock.Close() })
			if !isPortFree(first + freeCount) {
				break
			}
		}
		if freeCount == portCount {
			return first
		}
	}
}

// isPortFree excludes forks, because a child would keep the listener open until it calls exec.
func isPortFree(port int) bool {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", formatAddress(port))
	return err == nil && listener.Close() == nil
}

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

type clusterOptions struct {
	nodeCount int
	// isSecure turns on TLS, users, signing and encryption.
	isSecure bool
	// isIsolated gives each server its own network namespace and file system.
	isIsolated      bool
	usesS3          bool
	serverArguments []string
}

func startLocalCluster(t *testing.T, options clusterOptions) *cluster {
	directory, port := t.TempDir(), reservePorts(t, 3*options.nodeCount)
	c := &cluster{t: t, repository: filepath.Join(directory, "repository"), statistics: newStatistics()}
	var hosts, seeds []string
	for index := range options.nodeCount {
		s := &server{t: t, host: "127.0.0.1", volume: filepath.Join(directory, "server"+strconv.Itoa(index))}
		requireNoError(t, os.Mkdir(s.volume, 0o700))
		if options.isIsolated {
			s.createNamespace(index)
		}
		if *tmpfsSize != "" {
			requireProgram(t, "mount", "-t", "tmpfs", "-o", "size="+*tmpfsSize, "tmpfs", s.volume)
			t.Cleanup(func() { requireProgram(t, "umount", s.volume) })
		} else if options.isIsolated {
			s.createFileSystem()
		}
		formatPort := func(offset int) string { return net.JoinHostPort(s.host, strconv.Itoa(port+3*index+offset)) }
		s.clientAddress, s.peerAddress, s.adminAddress = formatPort(0), formatPort(1), formatPort(2)
		s.arguments = append([]string{"server", "--data-dir", s.getDataDirectory(), "--memory", "128MiB", "--rebuild-after", rebuildDelay.String(),
			"--client-address", s.clientAddress, "--peer-address", s.peerAddress, "--admin-address", formatPort(2)}, options.serverArguments...)
		c.servers, hosts, seeds = append(c.servers, s), append(hosts, s.host), append(seeds, s.peerAddress)
		c.clientAddresses, c.adminAddresses = append(c.clientAddresses, s.clientAddress), append(c.adminAddresses, formatPort(2))
	}
	location := c.repository
	if options.usesS3 {
		host := "127.0.0.1"
		if options.isIsolated {
			host = bridgeHost
		}
		c.s3 = startS3Server(t, host, c.repository)
		location = c.s3.location
	}
	initArguments := []string{"init", "--nodes", strconv.Itoa(options.nodeCount), "--shards", strconv.Itoa(*shardCount), "--repository", location}
	if options.isSecure {
		c.secrets = createSecrets(t, hosts)
		initArguments = append(initArguments, "--recipient", c.secrets.getPath("first/encryption.pub"))
	}
	for _, s := range c.servers {
		s.arguments = slices.Concat(s.arguments, []string{"--join", strings.Join(seeds[:3], ",")}, c.secrets.listServerFlags(s.host))
		if !slices.Contains(s.arguments, "--transaction-retention") {
			s.arguments = append(s.arguments, "--transaction-retention", transactionRetention.String())
		}
		if options.isIsolated && !options.isSecure {
			s.arguments = append(s.arguments, "--insecure")
		}
		s.startProcess()
		t.Cleanup(func() {
			if !s.isStopped {
				s.stopProcess(syscall.SIGKILL)
			}
			if log, err := os.ReadFile(s.volume + ".log"); err == nil && t.Failed() {
				saveArtifact(t, filepath.Base(s.volume)+".log", log)
			}
		})
	}
	t.Cleanup(c.saveRepository)
	c.waitUntil("all servers respond", func() error { return c.probeNodes("/healthz") })
	requireOutput[document](t, c.runAdmin(initArguments...))
	return c
}

// findCoordinator waits until the cluster is healthy, and returns the server that then coordinates.
func (c *cluster) findCoordinator() *server {
	status := c.waitUntilHealthy()
	return c.servers[slices.IndexFunc(c.clientAddresses, func(address string) bool { return status.getNodeID(address) == status.Coordinator })]
}
