package devcluster

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// Node is one server of a local cluster. Its addresses stay the same across restarts.
type Node struct {
	Index         int // position in Cluster.Nodes
	ClientAddress string
	PeerAddress   string
	AdminAddress  string
	DataDirectory string
	LogPath       string // receives stdout and stderr of every run
	// Command and Environment may be changed while the node is stopped.
	Command     []string
	Environment []string

	timerSlack time.Duration
	id         atomic.Uint32
	mutex      sync.Mutex // serializes Start
	process    atomic.Pointer[serverProcess]
}

// serverProcess is one run of a server.
type serverProcess struct {
	command        *exec.Cmd
	exited         chan struct{}
	exitErr        error // valid once exited is closed
	isExitExpected atomic.Bool
}

// ID returns the node's id in the latest Cluster.GetStatus result, or 0 if it was never listed.
func (n *Node) ID() base.NodeID { return base.NodeID(n.id.Load()) }

// ResetID makes the node count as one that has never joined, as it does for a cluster that has returned to earlier disks.
func (n *Node) ResetID() { n.id.Store(0) }

// ProcessID returns the process id of the latest run.
func (n *Node) ProcessID() int { return n.process.Load().command.Process.Pid }

// Start starts the server process. It does not wait for the server to listen.
func (n *Node) Start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.IsRunning() {
		return fmt.Errorf("server %s is already running", n.ClientAddress)
	}
	logFile, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = logFile.Close() }()
	command := exec.Command(n.Command[0], n.Command[1:]...)
	command.Env, command.Stdout, command.Stderr = n.Environment, logFile, logFile
	if err := startWithTimerSlack(command, n.timerSlack); err != nil {
		return fmt.Errorf("start server %s: %w", n.ClientAddress, err)
	}
	process := &serverProcess{command: command, exited: make(chan struct{})}
	n.process.Store(process)
	go func() {
		process.exitErr = command.Wait()
		close(process.exited)
	}()
	return nil
}

// Exited returns a channel that is closed when the latest run ends.
func (n *Node) Exited() <-chan struct{} { return n.process.Load().exited }

// IsRunning reports whether the server process exists, paused or not.
func (n *Node) IsRunning() bool {
	if n.process.Load() == nil {
		return false
	}
	select {
	case <-n.Exited():
		return false
	default:
		return true
	}
}

// HasCrashed reports whether the latest run ended without a call of Kill or Terminate.
func (n *Node) HasCrashed() bool {
	process := n.process.Load()
	return process != nil && !n.IsRunning() && !process.isExitExpected.Load()
}

// Signal sends signal to the server process, if it is running.
func (n *Node) Signal(signal os.Signal) {
	if process := n.process.Load(); process != nil {
		_ = process.command.Process.Signal(signal) // fails only if the process has exited
	}
}

// Pause freezes the server with SIGSTOP.
func (n *Node) Pause() { n.Signal(syscall.SIGSTOP) }

// Resume continues a paused server.
func (n *Node) Resume() { n.Signal(syscall.SIGCONT) }

// Kill sends SIGKILL and waits for the process to exit.
func (n *Node) Kill() {
	if n.IsRunning() {
		process := n.process.Load()
		process.isExitExpected.Store(true)
		n.Signal(syscall.SIGKILL)
		<-process.exited
	}
}

// Terminate sends SIGTERM and waits for the process to exit. It returns an error if the exit
// status is not 0, or if the process had to be killed after stopTimeout.
func (n *Node) Terminate() error {
	if !n.IsRunning() {
		return nil
	}
	process := n.process.Load()
	process.isExitExpected.Store(true)
	n.Signal(syscall.SIGTERM)
	n.Resume()
	select {
	case <-process.exited:
		if process.exitErr != nil {
			return fmt.Errorf("stop server %s: %w", n.ClientAddress, process.exitErr)
		}
		return nil
	case <-time.After(stopTimeout):
		n.Kill()
		return fmt.Errorf("server %s was killed because it did not exit within %v of SIGTERM", n.ClientAddress, stopTimeout)
	}
}

// Restart kills the server and starts it again.
func (n *Node) Restart() error {
	n.Kill()
	return n.Start()
}

// Wipe kills the server and deletes its data directory.
func (n *Node) Wipe() error {
	n.Kill()
	return os.RemoveAll(n.DataDirectory)
}

// SaveDisk kills the server and copies its data directory to the new directory backupDirectory.
func (n *Node) SaveDisk(backupDirectory string) error {
	n.Kill()
	return os.CopyFS(backupDirectory, os.DirFS(n.DataDirectory))
}

// RollBackDisk kills the server and moves backupDirectory, made by SaveDisk, over its data directory.
func (n *Node) RollBackDisk(backupDirectory string) error {
	if err := n.Wipe(); err != nil {
		return err
	}
	return os.Rename(backupDirectory, n.DataDirectory)
}

// WaitUntilListening waits until the admin port accepts connections.
func (n *Node) WaitUntilListening(ctx context.Context) error {
	var dialer net.Dialer
	return WaitUntil(ctx, func() error {
		connection, err := dialer.DialContext(ctx, "tcp", n.AdminAddress)
		if err != nil {
			return err
		}
		return connection.Close()
	})
}

// ReadLogTail returns the last lineCount lines of the log.
func (n *Node) ReadLogTail(lineCount int) string {
	data, err := os.ReadFile(n.LogPath)
	if err != nil {
		return err.Error()
	}
	text := strings.TrimSpace(string(data))
	// The cause of a panic is at the start of its stack trace.
	if start := max(strings.LastIndex(text, "\npanic: "), strings.LastIndex(text, "\nfatal error: ")); start >= 0 {
		lines := strings.Split(text[start+1:], "\n")
		return strings.Join(lines[:min(lineCount, len(lines))], "\n")
	}
	lines := strings.Split(text, "\n")
	return strings.Join(lines[max(len(lines)-lineCount, 0):], "\n")
}

// ExpectExit keeps the end of the current run from counting as a crash.
func (n *Node) ExpectExit() { n.process.Load().isExitExpected.Store(true) }
