package devcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

// maxAdminAddressCount limits the length of the --admin list in large clusters.
const maxAdminAddressCount = 16

// Status is the output of `stillpoint status --json`.
type Status struct {
	Coordinator               base.NodeID  `json:"coordinator"`
	ShardCount                int          `json:"shard_count"`
	UnavailableShardCount     int          `json:"unavailable_shard_count"`
	UnderReplicatedShardCount int          `json:"under_replicated_shard_count"`
	MisplacedLeaderCount      int          `json:"misplaced_leader_count"`
	Nodes                     []NodeStatus `json:"nodes"`
}

// NodeStatus is one node in Status.
type NodeStatus struct {
	ID            base.NodeID `json:"id"`
	ClientAddress string      `json:"client_address"`
	State         string      `json:"state"`
	LeaderCount   int         `json:"leader_count"`
	ReplicaCount  int         `json:"replica_count"`
}

// IsUp reports whether the status lists node as UP.
func (s Status) IsUp(node *Node) bool {
	return slices.ContainsFunc(s.Nodes, func(listed NodeStatus) bool { return listed.ID == node.ID() && listed.State == "UP" })
}

// Shard is one element of the output of `stillpoint shard list --json`.
type Shard struct {
	ID       base.ShardID  `json:"id"`
	Leader   base.NodeID   `json:"leader"`
	Replicas []base.NodeID `json:"replicas"`
	// TargetReplicas is set while the replicas are changing.
	TargetReplicas []base.NodeID `json:"target_replicas"`
}

// Snapshot is the output of `stillpoint snapshot create --json`.
type Snapshot struct {
	ID             string    `json:"id"`
	State          string    `json:"state"`
	CutTime        time.Time `json:"cut_time"`
	MaxHoldMillis  float64   `json:"max_hold_ms"`
	UploadedBytes  int64     `json:"uploaded_bytes"`
	IsCheckPending bool      `json:"is_check_pending"`
	Attempts       []Attempt `json:"attempts"`
}

// Attempt is one attempt in Snapshot.
type Attempt struct {
	ID          string    `json:"id"`
	State       string    `json:"state"`
	Reason      string    `json:"reason"`
	BarrierTime time.Time `json:"barrier_time"`
}

// Verification is the output of `stillpoint snapshot verify --json`.
type Verification struct {
	ID            string `json:"id"`
	KeyCount      int64  `json:"key_count"`
	LogicalBytes  int64  `json:"logical_bytes"`
	ContentDigest string `json:"content_digest"`
}

// CommandError reports a stillpoint command that failed.
type CommandError struct {
	Arguments []string
	ExitCode  int // -1 if the process was killed
	Stderr    string
}

func (e *CommandError) Error() string {
	return fmt.Sprintf("stillpoint %s: exit status %d: %s", strings.Join(e.Arguments, " "), e.ExitCode, strings.TrimSpace(e.Stderr))
}

// RunCommand runs binary and returns its stdout, on failure too. A failure is a *CommandError.
func RunCommand(ctx context.Context, binary string, environment []string, arguments ...string) ([]byte, error) {
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), environment...), &stdout, &stderr
	err := StartProcess(command)
	if err == nil && command.Wait() != nil {
		err = &CommandError{arguments, command.ProcessState.ExitCode(), stderr.String()}
	}
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w (%w)", context.Cause(ctx), err)
	}
	return stdout.Bytes(), err
}

// Run runs the stillpoint binary with exactly the given arguments, like RunCommand.
func (c *Cluster) Run(ctx context.Context, arguments ...string) ([]byte, error) {
	return RunCommand(ctx, c.options.Binary, c.options.Environment, arguments...)
}

// RunAdmin is Run with --admin and Options.AdminArguments appended. The list also has the nodes that have never joined, so it
// repeats the command with --cluster if only their addresses were refused. A refusal of a present or former member is returned.
func (c *Cluster) RunAdmin(ctx context.Context, arguments ...string) ([]byte, error) {
	addresses := c.ListAdminAddresses()
	addressList := strings.Join(addresses[:min(len(addresses), maxAdminAddressCount)], ",")
	arguments = slices.Concat(arguments, []string{"--admin", addressList}, c.options.AdminArguments)
	output, err := c.Run(ctx, arguments...)
	if failure, isFailure := errors.AsType[*CommandError](err); isFailure {
		if refusal, clusterID, isFound := strings.Cut(failure.Stderr, admin.UnknownAddressAdvice); isFound && c.refusesOnlyNonMembers(refusal) {
			return c.Run(ctx, append(arguments, "--cluster", strings.Fields(clusterID)[0])...)
		}
	}
	return output, err
}

// refusesOnlyNonMembers reports whether no status has ever listed a node whose address refusal names as unknown.
func (c *Cluster) refusesOnlyNonMembers(refusal string) bool {
	_, addresses, isFound := strings.Cut(refusal, "but has no node at ")
	return isFound && !slices.ContainsFunc(c.Nodes(), func(node *Node) bool {
		return node.ID() != 0 && strings.Contains(addresses, "//"+node.AdminAddress+",")
	})
}

// RunOnRepository is Run with --repository and the keys of a secured cluster appended.
func (c *Cluster) RunOnRepository(ctx context.Context, arguments ...string) ([]byte, error) {
	return c.Run(ctx, slices.Concat(arguments, []string{"--repository", c.Repository}, c.Credentials.RepositoryArguments)...)
}

// decodeOutput parses the stdout of a command. A failed command may still print a document.
func decodeOutput[T Status | []Shard | Snapshot | Verification](output []byte, commandErr error) (document T, err error) {
	if err := json.Unmarshal(output, &document); err != nil && commandErr == nil {
		return document, fmt.Errorf("parse command output %.200q: %w", output, err)
	}
	return document, commandErr
}

// GetStatus runs `status` and updates the ids of the nodes.
func (c *Cluster) GetStatus(ctx context.Context) (Status, error) {
	status, err := decodeOutput[Status](c.RunAdmin(ctx, "status", "--json"))
	// A rebuilt node is listed under its old id too, and ids only grow.
	newestIDs := make(map[string]base.NodeID)
	for _, listed := range status.Nodes {
		newestIDs[listed.ClientAddress] = max(newestIDs[listed.ClientAddress], listed.ID)
	}
	for _, node := range c.Nodes() {
		if id, isListed := newestIDs[node.ClientAddress]; isListed {
			node.id.Store(uint32(id))
		}
	}
	return status, err
}

// ListShards runs `shard list`.
func (c *Cluster) ListShards(ctx context.Context) ([]Shard, error) {
	return decodeOutput[[]Shard](c.RunAdmin(ctx, "shard", "list", "--json"))
}

// CreateSnapshot runs `snapshot create`. For a FAILED snapshot it returns the result and an error.
func (c *Cluster) CreateSnapshot(ctx context.Context, arguments ...string) (Snapshot, error) {
	return decodeOutput[Snapshot](c.RunAdmin(ctx, append([]string{"snapshot", "create", "--json"}, arguments...)...))
}

// VerifySnapshot runs `snapshot verify` on the cluster's repository.
func (c *Cluster) VerifySnapshot(ctx context.Context, id string, arguments ...string) (Verification, error) {
	return decodeOutput[Verification](c.RunOnRepository(ctx, append([]string{"snapshot", "verify", id, "--json"}, arguments...)...))
}

// WaitForStatus polls GetStatus until isExpected returns true.
func (c *Cluster) WaitForStatus(ctx context.Context, isExpected func(Status) bool) error {
	return WaitUntil(ctx, func() error {
		status, err := c.GetStatus(ctx)
		if err == nil && !isExpected(status) {
			return fmt.Errorf("last status: %.2000s", fmt.Sprintf("%+v", status))
		}
		return err
	})
}

// WaitUntilHealthy waits until every running node is UP, and every shard serves and is fully replicated.
func (c *Cluster) WaitUntilHealthy(ctx context.Context) error {
	return c.WaitForStatus(ctx, func(status Status) bool {
		hasDownNode := slices.ContainsFunc(c.Nodes(), func(node *Node) bool { return node.IsRunning() && !status.IsUp(node) })
		return !hasDownNode && status.ShardCount > 0 && status.UnavailableShardCount == 0 && status.UnderReplicatedShardCount == 0
	})
}

// WaitUntil calls check until it returns nil. If ctx ends first, the error includes the last
// error that check returned before then.
func WaitUntil(ctx context.Context, check func() error) error {
	var lastErr error
	for {
		err := check()
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", context.Cause(ctx), lastErr)
		case <-time.After(pollInterval):
		}
	}
}
