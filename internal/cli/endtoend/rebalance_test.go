package endtoend

import (
	"context"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/client"
)

// startReads reads from names in turn until the test ends. A repeated name gets a larger share.
func (u user) startReads(names ...string) {
	cluster, err := client.New(u.Endpoints)
	requireNoError(u.t, err)
	var reader sync.WaitGroup
	u.t.Cleanup(func() {
		reader.Wait()
		cluster.Close()
	})
	reader.Go(func() {
		for index := 0; u.t.Context().Err() == nil; index++ {
			if _, _, err := cluster.Get(context.Background(), names[index%len(names)], []byte("key")); err != nil {
				u.t.Errorf("a read of %q failed: %v", names[index%len(names)], err)
			}
			time.Sleep(2 * time.Millisecond)
		}
	})
}

func TestHotGroupIsFoundRebalancedAndDrained(t *testing.T) {
	t.Parallel()
	u, exports := startOwnCluster(t, t.TempDir(), 2), map[string]string{}
	for name, recordCount := range map[string]int{"hot": 300, "warm": 100, "idle": 500} {
		exports[name] = u.createPartition(name, 1, recordCount)
	}
	u.startReads("hot", "hot", "warm")
	waitUntil(t, "top shows only the reads", func() bool {
		top := u.fetchObject("top")
		partitions := top.getList("partitions")
		return len(partitions) == 2 && partitions[0]["name"] == "hot" &&
			partitions[0]["group_share"].(float64) > 0.6 && top.getList("groups")[0]["id"] == 1.0
	})
	u.requireFields(u.fetchObject("top", "--by", "size").getList("partitions")[0], object{"name": "idle"})

	planPath := filepath.Join(t.TempDir(), "plan.json")
	plan := u.fetchObject("rebalance", "plan", "--window", "2s", "--output", planPath)
	requireEqual(t, "the number of planned moves", len(plan.getList("moves")), 1)
	u.requireFields(plan.getList("moves")[0], object{"partition": "warm", "source_group": 1, "destination_group": 2})
	requireEqual(t, "the move count after planning", len(u.fetchList("move", "list")), 0)
	stalePlan := u.runCommand("rebalance", "plan", "--by", "size", "--json")
	move := u.fetchList("rebalance", "apply", planPath)[0]
	u.requireFields(move, object{"partition": "warm", "state": "completed"})
	u.requireFields(u.fetchList("rebalance", "apply", planPath)[0], object{"id": move["id"]})
	waitUntil(t, "the next plan leaves the hot partition", func() bool {
		next := u.fetchObject("rebalance", "plan", "--window", 0)
		return len(next.getList("moves")) == 0 && len(next["notes"].([]any)) == 1
	})

	u.requireFailure("cannot be drained", "group", "drain", 1, "--window", 0, "--exclude", 2)
	requireContains(t, u.runCommand("group", "drain", 1, "--window", 0, "--dry-run"), "PROJECTED LOAD", "idle")
	requireEqual(t, "the number of drained partitions", len(u.fetchList("group", "drain", 1, "--window", 0)), 2)
	requireEqual(t, "the moves of a repeated drain", len(u.fetchList("group", "drain", 1, "--window", 0)), 0)
	command := u.newCommand("rebalance", "apply", "-")
	command.Stdin = strings.NewReader(stalePlan)
	u.requireExit(command, 1, "no move was started")
	for name, expected := range exports {
		u.requireFields(u.fetchObject("partition", "show", name), object{"group": 2, "epoch": 2})
		u.requireExport(name, expected)
	}
}

func TestDrainedGroupStaysRemovedAfterRestart(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	u := startOwnCluster(t, directory, 2)
	expected := u.createPartition("p", 1, 100)
	u.requireFailure("group drain 1", "group", "remove", 1)
	u.runCommand("group", "drain", 1, "--window", 0)
	u.requireFields(u.fetchObject("group", "remove", 1), object{"id": 1, "removed": true})
	requireNoError(t, u.stop())

	// The restart includes the removed group's nodes, which try to register their empty group.
	u = startOwnCluster(t, directory, 2)
	u.requireExport("p", expected)
	u.requireFailure("group 1 does not exist", "move", "start", "p", "--to", 1)
	requireEqual(t, "the group count", len(u.fetchObject("status").getList("groups")), 2)
}

func TestPlanDoesNotMovePartitionThatWasCreatedAgain(t *testing.T) {
	t.Parallel()
	u := startOwnCluster(t, t.TempDir(), 2)
	u.createPartition("p", 1, 10)
	plan := u.runCommand("group", "drain", 1, "--window", 0, "--dry-run", "--json")
	u.runCommand("partition", "drop", "p", "--yes")
	u.createPartition("p", 1, 10)
	command := u.newCommand("rebalance", "apply", "-")
	command.Stdin = strings.NewReader(plan)
	u.requireExit(command, 1, "dropped and created again")
	requireEqual(t, "the move count", len(u.fetchList("move", "list")), 0)
}
