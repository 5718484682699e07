// Package knownissue marks a test as expected to fail, because it shows a bug that docs/known-issues.md lists as open.
package knownissue

import "testing"

// ExpectFailure takes the result of a check of the correct behavior: violation describes how the bug showed, and is
// nil if it did not. The test passes only while the bug shows, so its fix must turn the test into a regression test.
// Errors of the test's set-up must go to t as usual.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatal("the known issue did not show; if it is fixed, assert that here and remove it from docs/known-issues.md")
	}
	t.Logf("expected failure: %v", violation)
}
