// Package standby tests a primary and a standby cluster as real processes.
package standby

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/backup/follow"
	"github.com/lirawell/stillpoint/internal/backup/standby"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// linkFailure drops all messages between a node and the other site.
var linkFailure = fault.Point{Name: "standby.exchange", Action: fault.ActionFail}

type testSite struct {
	*clustertest.Cluster
	t *testing.T
}

func startSite(t *testing.T, options devcluster.Options) *testSite {
	t.Helper()
	s := &testSite{clustertest.Start(t, options, "faults"), t}
	s.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "1s")
	return s
}

// startPair returns a primary, and a standby with another shard count that follows it.
func startPair(t *testing.T, primaryNodeCount, standbyNodeCount int) (primary, secondary *testSite) {
	t.Helper()
	primary = startSite(t, devcluster.Options{NodeCount: primaryNodeCount, ShardCount: 4})
	secondary = startSite(t, devcluster.Options{NodeCount: standbyNodeCount, ShardCount: 7})
	secondary.startFollowing(primary)
	return primary, secondary
}

func (s *testSite) listStartArguments(extra ...string) []string {
	return append([]string{"standby", "start", "--json", "--source-admin", strings.Join(s.ListAdminAddresses(), ",")}, extra...)
}

func (s *testSite) startFollowing(primary *testSite, arguments ...string) follow.StartResult {
	s.t.Helper()
	result := clustertest.DecodeJSON[follow.StartResult](s.t, s.MustRunAdmin(primary.listStartArguments(arguments...)...))
	s.waitUntilFollowing()
	return result
}

func (s *testSite) getStandbyStatus() standby.Status {
	s.t.Helper()
	return clustertest.DecodeJSON[standby.Status](s.t, s.MustRunAdmin("standby", "status", "--json"))
}

func (s *testSite) waitForStandbyStatus(description string, isExpected func(standby.Status) bool) {
	s.t.Helper()
	clustertest.WaitUntil(s.t, func() error {
		if status := s.getStandbyStatus(); !isExpected(status) {
			return fmt.Errorf("status = %+v, expected %s", status, description)
		}
		return nil
	})
}

func (s *testSite) waitForRole(role site.Role) {
	s.t.Helper()
	s.waitForStandbyStatus(string(role), func(status standby.Status) bool { return status.Role == role })
}

func (s *testSite) waitUntilFollowing() {
	s.t.Helper()
	s.waitForStandbyStatus("FOLLOWING", func(status standby.Status) bool { return status.State == follow.StateFollowing })
}

func (s *testSite) runPromotion(arguments ...string) site.Cut {
	s.t.Helper()
	return clustertest.DecodeJSON[site.Cut](s.t, s.MustRunAdmin(append([]string{"standby", "--json"}, arguments...)...))
}

func (s *testSite) expectRefusal(text string, arguments ...string) {
	s.t.Helper()
	if _, err := s.RunAdmin(clustertest.NewContext(s.t), arguments...); err == nil || !strings.Contains(err.Error(), text) {
		s.t.Fatalf("%v: error = %v, expected %q", arguments, err, text)
	}
}

func (s *testSite) setFaultPointsOnAllNodes(points ...fault.Point) {
	s.t.Helper()
	for _, node := range s.Nodes() {
		s.SetFaultPoints(node, points...)
	}
}

// unmountRepository makes the site's repository unavailable to both sites.
func (s *testSite) unmountRepository() (mount func()) {
	s.t.Helper()
	s.Must(os.Rename(s.Repository, s.Repository+".unmounted"))
	// A file keeps the servers from creating the directory again.
	clustertest.WaitUntil(s.t, func() error { return errors.Join(os.RemoveAll(s.Repository), os.WriteFile(s.Repository, nil, 0o600)) })
	return func() {
		clustertest.WaitUntil(s.t, func() error {
			return errors.Join(os.RemoveAll(s.Repository), os.Rename(s.Repository+".unmounted", s.Repository))
		})
	}
}

// checkClusterDown fails unless every node refuses a GET, and names role.
func (s *testSite) checkClusterDown(role site.Role) error {
	for _, node := range s.Nodes() {
		client := redis.NewClient(&redis.Options{Addr: node.ClientAddress, MaxRetries: -1})
		err := errors.Join(client.Get(s.t.Context(), "key").Err(), client.Close())
		if text := fmt.Sprint(err); !strings.HasPrefix(text, "CLUSTERDOWN") || !strings.Contains(text, string(role)) {
			return fmt.Errorf("GET on %s: reply %s, expected CLUSTERDOWN with %s", node.ClientAddress, text, role)
		}
	}
	return nil
}

func (s *testSite) waitForClusterDown(role site.Role) {
	s.t.Helper()
	clustertest.WaitUntil(s.t, func() error { return s.checkClusterDown(role) })
}

func (s *testSite) writeKey(key string) {
	s.t.Helper()
	client := s.NewClient()
	clustertest.WaitUntil(s.t, func() error { return client.Set(s.t.Context(), key, "1", 0).Err() })
}

func (s *testSite) hasKey(key string) (isFound bool) {
	s.t.Helper()
	client := s.NewClient()
	clustertest.WaitUntil(s.t, func() error {
		count, err := client.Exists(s.t.Context(), key).Result()
		isFound = count == 1
		return err
	})
	return isFound
}

// killCoordinatorAt makes the coordinator die at point. The result checks that it has, and restarts it.
func (s *testSite) killCoordinatorAt(point string) (restart func()) {
	s.t.Helper()
	node := s.FindCoordinator()
	node.ExpectExit()
	s.SetFaultPoints(node, fault.Point{Name: point, Action: fault.ActionKill})
	return func() {
		s.t.Helper()
		select {
		case <-node.Exited():
		case <-clustertest.NewContext(s.t).Done():
			s.t.Fatalf("the coordinator has not reached %s", point)
		}
		s.Must(node.Start())
		s.MustBecomeHealthy()
	}
}
