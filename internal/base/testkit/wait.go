// Package testkit holds the fixtures that the tests of several layers share. Package clustertest
// has those that need real processes.
package testkit

import (
	"testing"
	"time"
)

// waitTimeout is long because test machines are loaded.
const waitTimeout = time.Minute

// WaitUntil polls condition until it holds, and fails the test with description after a minute.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}
