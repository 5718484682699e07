package localcluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestPermitsAreWrittenOnlyUntilANodeHasStarted(t *testing.T) {
	// Each start prepares the directory, and then fails because its nodes exit.
	config := Config{Binary: "false", Directory: t.TempDir(), GroupCount: 1}
	requireFailedStart := func(expectedText string) {
		t.Helper()
		if _, err := Start(t.Context(), config); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Fatalf("the start ended with %v; expected %q", err, expectedText)
		}
	}
	requireFailedStart("exit status 1")
	permitDirectory := filepath.Join(config.Directory, "permits", "3")
	if err := os.RemoveAll(permitDirectory); err != nil {
		t.Fatal(err)
	}
	requireFailedStart("exit status 1")
	if err := os.Link(filepath.Join(permitDirectory, "new-cluster.json"), filepath.Join(permitDirectory, "claim.json")); err != nil {
		t.Fatalf("an interrupted first start has left node 3 without a permit: %v", err)
	}
	requireFailedStart("no node has its data directory")
}
