// Package memory checks that no legal traffic, replay or catch-up takes a server beyond its --memory.
package memory

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

var (
	seed            = flag.Uint64("seed", 1, "seed of the commands")
	budgetMebibytes = flag.Int64("memory", 512, "--memory of each server, in MiB")
	phaseDuration   = flag.Duration("phase", 1500*time.Millisecond, "duration of each kind of command")
	clientCount     = flag.Int("clients", 48, "number of connections")
	kindPattern     = flag.String("kinds", "", "regular expression that selects the kinds of command")
)

var peakPattern = regexp.MustCompile(`VmHWM:\s+(\d+) kB`)

type memoryTest struct {
	*testing.T
	cluster *clustertest.Cluster
	noise   string
}

func TestExpensiveCommandsStayWithinTheBudget(t *testing.T) {
	noise := make([]byte, 2*maxValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	m := memoryTest{t, clustertest.Start(t, devcluster.Options{MemoryBytes: *budgetMebibytes << 20}), string(noise)}
	m.writeAllKeys()
	for _, kind := range commandKinds {
		if regexp.MustCompile(*kindPattern).MatchString(kind.name) {
			m.runPhase(kind)
		}
	}
	if *kindPattern != "" {
		return
	}
	var snapshot sync.WaitGroup
	snapshot.Go(func() {
		if _, err := m.cluster.CreateSnapshot(clustertest.NewContext(t)); err != nil {
			t.Errorf("snapshot: %v", err)
		}
	})
	m.runPhase(commandKind{"all kinds during a snapshot", generateAnyKind})
	snapshot.Wait()
	m.cluster.Nodes()[0].Kill()
	m.writeAllKeys()
	m.runPhase(commandKind{"all kinds with a node down", generateAnyKind})
	m.cluster.Must(m.cluster.Nodes()[0].Start())
	m.runPhase(commandKind{"all kinds during catch-up", generateAnyKind})
	m.cluster.KillNodes()
	m.cluster.Must(m.cluster.StartNodes())
	m.cluster.MustBecomeHealthy()
	m.writeAllKeys()
	m.checkPeaks("replay")
}

// writeAllKeys also shows that the cluster takes writes.
func (m memoryTest) writeAllKeys() {
	client := m.cluster.NewClient()
	for tag := range tagCount {
		for index := range largeKeyCount {
			pairs := []string{formatLargeKey(tag, index), m.noise[:3<<20]}
			for number := index; number < mediumKeyCount; number += largeKeyCount {
				pairs = append(pairs, formatMediumKey(tag, number), m.noise[:mediumValueBytes])
			}
			clustertest.WaitUntil(m, func() error { return client.MSet(m.Context(), pairs).Err() })
		}
	}
}

func (m memoryTest) runPhase(kind commandKind) {
	ctx, cancel := context.WithTimeout(m.Context(), *phaseDuration)
	defer cancel()
	var counts replyCounts
	var clients sync.WaitGroup
	for index := range *clientCount {
		clients.Go(func() {
			source := generator{rand.New(rand.NewPCG(*seed, uint64(index))), m.noise}
			nodes := m.cluster.Nodes()
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				// A server may close a connection that takes too much memory, and a node may be down.
				_ = sendPipelines(ctx, nodes[index%len(nodes)].ClientAddress, func() pipeline { return kind.generate(source) }, &counts)
			}
		})
	}
	clients.Wait()
	m.checkPeaks(fmt.Sprintf("%s (%d successes, %d errors)", kind.name, counts.successCount.Load(), counts.errorCount.Load()))
}

// checkPeaks checks and resets the largest resident size of each running server.
func (m memoryTest) checkPeaks(phase string) {
	var peaks []int64
	for _, node := range m.cluster.Nodes() {
		if node.HasCrashed() {
			m.Fatalf("seed %d, %s: node %d crashed", *seed, phase, node.Index)
		} else if !node.IsRunning() {
			continue
		}
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.ProcessID()))
		m.cluster.Must(err)
		kibibytes, err := strconv.ParseInt(string(peakPattern.FindSubmatch(status)[1]), 10, 64)
		m.cluster.Must(err)
		m.cluster.Must(os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", node.ProcessID()), []byte("5"), 0))
		peaks = append(peaks, kibibytes>>10)
		if limit := *budgetMebibytes * 11 / 10; kibibytes>>10 > limit {
			m.Errorf("seed %d, %s: node %d had %d MiB resident, expected at most %d", *seed, phase, node.Index, kibibytes>>10, limit)
		}
	}
	m.Logf("%s: peaks %v MiB", phase, peaks)
}

// replyCounts omits redirections, which two thirds of the commands get.
type replyCounts struct{ successCount, errorCount atomic.Int64 }

func sendPipelines(ctx context.Context, address string, generate func() pipeline, counts *replyCounts) error {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	replies := bufio.NewReaderSize(connection, 64<<10)
	for {
		commands := generate()
		var encoded []byte
		for _, command := range commands {
			encoded = resp.AppendCommand(encoded, command...)
		}
		go func() { _, _ = connection.Write(encoded) }() // After a failure, the read fails too.
		for range commands {
			prefix, err := discardReply(replies)
			switch {
			case err != nil:
				return err
			case prefix[0] != '-':
				counts.successCount.Add(1)
			case prefix != "-MO":
				counts.errorCount.Add(1)
			}
		}
	}
}

// discardReply returns the first three bytes of a reply. Keeping the replies would take gigabytes.
func discardReply(replies *bufio.Reader) (prefix string, err error) {
	line, err := replies.ReadString('\n')
	if err != nil {
		return "", err
	}
	length, _ := strconv.Atoi(line[1 : len(line)-2])
	if line[0] == '$' && length >= 0 {
		_, err = io.CopyN(io.Discard, replies, int64(length+2))
	}
	for ; line[0] == '*' && length > 0 && err == nil; length-- {
		_, err = discardReply(replies)
	}
	return line[:3], err
}
