package testkit

import "testing"

// ExpectFailure ends the test of a known issue or of a documented limit. violation is what the test has observed. If
// it is nil, the issue is gone, and the test fails until it is made an ordinary one.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatal("the known issue did not occur; remove it from the docs, and assert the promise in this test")
	}
	t.Skipf("expected failure: %v", violation)
}
