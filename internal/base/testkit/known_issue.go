package testkit

import (
	"regexp"
	"testing"
)

// ExpectFailure ends the test of a known issue of the README. violation is what the test has observed, and
// expectedPattern is a regular expression for the text of the known one. Any other violation fails the test.
// If violation is nil, the issue is gone, and the test fails until it is made an ordinary one.
func ExpectFailure(t testing.TB, violation error, expectedPattern string) {
	t.Helper()
	switch {
	case violation == nil:
		t.Fatal("the known issue did not occur; remove it from the README, and assert the promise in this test")
	case !regexp.MustCompile(expectedPattern).MatchString(violation.Error()):
		t.Fatalf("violation = %v, expected the known one, which matches %q", violation, expectedPattern)
	default:
		t.Skipf("expected failure: %v", violation)
	}
}
