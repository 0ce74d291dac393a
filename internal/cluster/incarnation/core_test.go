package incarnation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// testRepository is one scope, and the clock.
type testRepository struct {
	newest     witness.Incarnation
	err        error
	now        time.Duration
	tokenCount int
}

// testCluster runs the operations of a core.
type testCluster struct {
	*core
	repository *testRepository
	disk       state
	// readClaim is the result of the last operationRead, with which operationObserve compares.
	readClaim witness.Claim
}

func (r *testRepository) startCluster(disk state, recoveryTerm uint64) *testCluster {
	return &testCluster{repository: r, disk: disk, core: newCore(disk, recoveryTerm, func() string {
		r.tokenCount++
		return fmt.Sprint(r.tokenCount)
	})}
}

func (c *testCluster) runOperation() {
	r := c.repository
	r.now = max(r.now, c.dueTime)
	outcome := result{startTime: r.now}
	switch {
	case c.next == operationStore:
		c.disk = c.state
	case c.next == operationLeave:
		c.repository = &testRepository{now: r.now}
	case r.err != nil:
		outcome.err = r.err
	case c.next == operationRead:
		c.readClaim = r.newest.Claim
	case c.next == operationObserve:
		r.now += witness.ObservationDuration
		outcome.isUncontested = r.newest.Claim == c.readClaim
	case r.newest.Accepts(c.state.Claim):
		r.newest = witness.Incarnation{Claim: c.state.Claim, RecoveryTerm: c.recoveryTerm}
	}
	outcome.newest, outcome.endTime = r.newest, r.now
	c.handleResult(outcome)
}

// runScript runs the operations that script names. The words "held" and "not-held" check the authorization instead.
func (c *testCluster) runScript(t *testing.T, script string) *testCluster {
	t.Helper()
	for index, word := range strings.Fields(script) {
		actual := string(c.next)
		if strings.HasSuffix(word, "held") {
			actual = map[bool]string{true: "held", false: "not-held"}[c.isHeld(c.repository.now)]
		} else {
			c.runOperation()
		}
		if actual != word {
			t.Fatalf("word %d of %q is %s, expected %s", index, script, actual, word)
		}
	}
	return c
}

func startOriginal(t *testing.T) (*testRepository, *testCluster) {
	r := new(testRepository)
	return r, r.startCluster(state{}, 0).runScript(t, "read observe read store not-held send held")
}

func TestRestartObservesAndKeepsItsScope(t *testing.T) {
	r, original := startOriginal(t)
	r.startCluster(original.disk, 0).runScript(t, "read observe read store not-held send held")
}

func TestInheritedClaimIsCompletedAndAuthorizesNothing(t *testing.T) {
	r, original := startOriginal(t)
	r.startCluster(original.runScript(t, "store").disk, 0).runScript(t, "read observe read send not-held store send held")
}

func TestSuccessorInARunningClusterDoesNotObserve(t *testing.T) {
	r, original := startOriginal(t)
	successor := r.startCluster(original.disk, 0)
	successor.isUncontested = true
	successor.runScript(t, "read store send held")
}

func TestDelayedClaimOfThePredecessorOnlyRepeatsTheObservation(t *testing.T) {
	r, original := startOriginal(t)
	restarted := r.startCluster(original.runScript(t, "store").disk, 0).runScript(t, "read")
	original.runScript(t, "send")
	restarted.runScript(t, "observe read observe read store send held")
}

func TestCloneOfARunningClusterLeaves(t *testing.T) {
	r, original := startOriginal(t)
	disk := original.disk
	early, reformed := r.startCluster(disk, 0).runScript(t, "read"), r.startCluster(disk, 9).runScript(t, "read")
	original.runScript(t, "store send")
	early.runScript(t, "observe read not-held leave store send held")
	reformed.runScript(t, "observe not-held leave store send held")
	r.startCluster(disk, 0).runScript(t, "read not-held leave")
	original.runScript(t, "store send held")
}

func TestReformedSystemGroupTakesOverClaimsThatItMissed(t *testing.T) {
	r, original := startOriginal(t)
	survivor := r.startCluster(original.disk, 9)
	survivor.isUncontested = true
	original.runScript(t, "store send")
	survivor.runScript(t, "read store")
	original.runScript(t, "store send")
	survivor.runScript(t, "send held")
	if original.runScript(t, "store send not-held"); original.next != operationLeave || original.winner.RecoveryTerm != 9 {
		t.Fatalf("the replaced group runs %s with the winner %+v, expected leave and recovery term 9", original.next, original.winner)
	}
}

func TestOutageEndsTheHoldAndRestartsAnObservation(t *testing.T) {
	r, original := startOriginal(t)
	restarted := r.startCluster(original.disk, 0).runScript(t, "read")
	r.err = errors.New("outage")
	original.runScript(t, "store send held")
	if restarted.runScript(t, "observe read read not-held"); restarted.isObserving() {
		t.Fatal("the cluster is observing during an outage, expected an error for its requests")
	}
	r.now += holdDuration
	original.runScript(t, "send not-held")
	r.err = nil
	restarted.runScript(t, "read observe read store send held")
	original.runScript(t, "send not-held leave")
}

func TestFullRepositoryPermitsDeletions(t *testing.T) {
	r, original := startOriginal(t)
	r.err = syscall.ENOSPC
	original.runScript(t, "store send send send held")
}

func TestNoNumberAuthorizesTwoClusters(t *testing.T) {
	for seed := range uint64(2000) {
		r, original := startOriginal(t)
		random, clusters := rand.New(rand.NewPCG(seed, 0)), []*testCluster{original}
		lastNumber := r.newest.Number
		for range 80 {
			cluster := clusters[random.IntN(len(clusters))]
			if cluster.repository != r {
				continue
			}
			if random.IntN(15) == 0 {
				clusters = append(clusters, r.startCluster(cluster.disk, 0))
				continue
			}
			number, confirmationTime := cluster.state.Claim.Number, cluster.confirmationTime
			if cluster.runOperation(); cluster.confirmationTime == confirmationTime {
				continue
			}
			if number <= lastNumber {
				t.Fatalf("seed %d: number %d authorizes a cluster after number %d", seed, number, lastNumber)
			}
			lastNumber = number
		}
	}
}
