package node

import (
	"os/exec"
	"strings"
	"testing"
)

func TestNodeImportsNoTestOrBenchmarkTooling(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").CombinedOutput()
	if err != nil || !strings.Contains(string(output), "/internal/storage/raftlog\n") {
		t.Fatalf("go list returned %v, and did not list the indirect dependency raftlog:\n%s", err, output)
	}
	for importPath := range strings.FieldsSeq(string(output)) {
		if strings.Contains(importPath, "bulkmover/internal/testing/") ||
			strings.Contains(importPath, "bulkmover/internal/bench/") {
			t.Errorf("node depends on %s", importPath)
		}
	}
}
