package faulttest

import (
	"os"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
)

// TestMovesUnderRandomFaults is a short run of `bulkmover fault-test`, in which each fault fires once or more.
func TestMovesUnderRandomFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("runs 12 processes for more than a minute")
	}
	testslot.AcquireCount(t, 2)
	binary, err := localcluster.BuildBinary(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	directory, err := os.MkdirTemp("", "bulkmover-fault-test-")
	if err != nil {
		t.Fatal(err)
	}
	report, err := Run(t.Context(),
		Config{Binary: binary, Directory: directory, Seed: 1, MoveCount: 8, ConcurrentFaults: 6, Events: t.Output()})
	if err != nil {
		t.Fatalf("%v\nThe logs and the history are in %s.", err, directory)
	}
	t.Logf("%+v", report)
	if err := os.RemoveAll(directory); err != nil {
		t.Error(err)
	}
}
