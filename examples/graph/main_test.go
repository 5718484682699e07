package main

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestTraversalsAreCorrectDuringMove(t *testing.T) {
	testslot.Acquire(t)
	binary, err := localcluster.BuildBinary(t.Context(), t.TempDir())
	requireNoError(t, err)
	processes, err := localcluster.Start(t.Context(),
		localcluster.Config{Binary: binary, Directory: t.TempDir(), GroupCount: 2})
	requireNoError(t, err)
	defer func() { requireNoError(t, processes.Stop()) }()
	cluster, err := processes.NewClient()
	requireNoError(t, err)
	defer cluster.Close()

	var output strings.Builder
	requireNoError(t, runExample(t.Context(), cluster, &output))
	if t.Log(output.String()); strings.Contains(output.String(), "\n0 edges") {
		t.Error("no traversal ran during the move")
	}
	listed, err := cluster.Admin().ListPartitions(t.Context(), &bulkmoverpb.ListPartitionsRequest{})
	if err != nil || len(listed.Partitions) > 0 {
		t.Errorf("the example left partitions %v, %v; expected none", listed, err)
	}
}
