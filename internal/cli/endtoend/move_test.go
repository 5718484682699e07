package endtoend

import (
	"bufio"
	"io"
	"os"
	"strings"
	"testing"
)

func TestRoundTripKeepsExport(t *testing.T) {
	u, name := useSharedCluster(t), t.Name()
	expected := u.createPartition(name, 1, 2000)
	digest := u.fetchObject("partition", "show", name)["digest"]
	for index, destination := range []int{2, 1} {
		move := u.fetchObject("move", "start", name, "--to", destination)
		u.requireFields(move, object{
			"partition": name, "source_group": 3 - destination, "destination_group": destination, "state": "completed",
			"copied_bytes": 2000 << 10, "total_bytes": 2000 << 10, "source_digest": digest,
			"destination_digest": digest, "abort_reason": "", "limited_by": "",
		})
		requireEqual(t, "cutover_ms > 0", move["cutover_ms"].(float64) > 0, true)
		u.requireFields(u.fetchObject("partition", "show", name),
			object{"group": destination, "epoch": 2 + index, "digest": digest})
		u.requireExport(name, expected)
		u.requireFailure("start a new move", "move", "cancel", move.getInteger("id"))
	}
	u.runCommand("partition", "verify", name)
}

func TestInterruptOnlyDetachesAndCancelAborts(t *testing.T) {
	u, name := useSharedCluster(t), t.Name()
	expected := u.createPartition(name, 1, 4000)
	command := u.newCommand("move", "start", name, "--to", 2, "--max-rate", "10kB/s", "--json")
	var stdout strings.Builder
	command.Stdout = &stdout
	pipe, err := command.StderrPipe()
	requireNoError(t, err, command.Start())
	stderr := bufio.NewReader(pipe)
	firstLine, err := stderr.ReadString('\n')
	requireNoError(t, err, command.Process.Signal(os.Interrupt))
	rest, err := io.ReadAll(stderr)
	requireNoError(t, err, command.Wait())
	requireContains(t, firstLine+string(rest), "Ctrl-C only detaches", "which continues")

	id := decodeJSON[object](t, stdout.String()).getInteger("id")
	waitUntil(t, "the rate limits the move", func() bool {
		return u.fetchObject("move", "status", id)["limited_by"] == "max-rate"
	})
	u.requireFailure("is already moving to group 2", "move", "start", name, "--to", 2)
	u.requireFailure("is already moving to group 2", "move", "start", name, "--to", 2, "--dry-run")
	u.requireFailure("cannot be dropped during move", "partition", "drop", name, "--yes")
	u.requireFields(u.fetchObject("move", "cancel", id),
		object{"state": "aborted", "abort_reason": "cancelled by the operator"})
	u.requireFailure("aborted: cancelled by the operator", "move", "wait", id)
	u.requireFields(u.fetchObject("partition", "show", name), object{"group": 1, "epoch": 1})
	u.requireExport(name, expected)
}

func (u user) sumReceivedBytes(group int) (byteCount int) {
	for _, node := range u.fetchObject("status").getList("groups")[group].getList("nodes") {
		byteCount += node.getInteger("received_move_bytes") + node.getInteger("received_repair_bytes")
	}
	return byteCount
}

func TestOperatorControlsAndReversesMove(t *testing.T) {
	t.Parallel()
	// pause --all and the count of received bytes concern a whole cluster.
	u, name := startOwnCluster(t, t.TempDir(), 2), t.Name()
	u.createPartition(name, 1, 8000)
	u.createPartition("other", 1, 0)
	// The estimate is 0, for unbounded, while the import's write rate exceeds --max-rate in the last load interval.
	var dryRun object
	waitUntil(t, "the estimate is bounded", func() bool {
		dryRun = u.fetchObject("move", "start", name, "--to", 2, "--max-rate", 1<<10, "--dry-run")
		return dryRun.getInteger("estimated_duration_ms") != 0
	})
	u.requireFields(dryRun,
		object{"id": 0, "total_bytes": 8000 << 10, "estimated_duration_ms": 8000_000, "would_queue": false})
	requireEqual(t, "the move count after a dry run", len(u.fetchList("move", "list")), 0)

	start := []any{
		"move", "start", name, "--to", 2,
		"--max-rate", "10kB/s", "--cutover", "manual", "--keep-source", "1h", "--request-id", "first", "--detach",
	}
	id := u.fetchObject(start...).getInteger("id")
	u.requireFields(u.fetchObject(start...), object{"id": id})
	requireContains(t, u.runCommand("move", "start", "other", "--to", 2, "--dry-run"), "share a group's bandwidth")
	u.requireFailure("not ready, and still holds its cutover", "move", "cutover", id)
	u.requireFields(u.fetchList("move", "pause", "--all")[0], object{"id": id, "paused": true, "cutover": "manual"})
	u.requireFailure("is paused", "move", "cutover", id)
	waitUntil(t, "the paused move reports no rate and no limit on its pause", func() bool {
		u.runCommand("put", name, "written", "while paused")
		move := u.fetchObject("move", "status", id)
		return move["state"] == "paused" && move["rate"] == 0.0 && move.getInteger("pause_allowance_ms") == 0
	})
	u.requireFields(u.fetchObject("move", "set-rate", id, "0"), object{"max_rate": 0, "state": "paused"})
	u.runCommand("move", "resume", id)
	u.requireFields(u.fetchObject("move", "wait", id, "--ready"), object{"state": "ready"})

	u.runCommand("put", name, "written while ready", "v")
	expectedBytes := u.fetchObject("partition", "show", name)["logical_bytes"]
	waitUntil(t, "every replica has the write", func() bool {
		move := u.fetchObject("move", "status", id)
		replicas := move.getList("replicas")
		return move["state"] == "ready" && move["lag_writes"] == 0.0 && len(replicas) == 3 &&
			replicas[0]["copied_bytes"] == expectedBytes && replicas[1]["copied_bytes"] == expectedBytes &&
			replicas[2]["copied_bytes"] == expectedBytes
	})
	u.requireFields(u.fetchObject("partition", "show", name), object{"group": 1})
	for range 2 {
		u.requireFields(u.fetchObject("move", "cutover", id), object{"state": "completed", "source_retained": true})
	}
	u.requireFailure("run 'bulkmover move reverse", "move", "cancel", id)

	u.runCommand("delete", name, "key-000000000007")
	u.runCommand("put", name, "written", "after the cutover")
	expected := u.runCommand("export", name)
	changedBytes := len("key-000000000007") + len("written") + len("after the cutover")
	u.requireFields(u.fetchObject("move", "reverse", id, "--dry-run"),
		object{"full_copy": false, "estimated_transfer_bytes": changedBytes})
	requireContains(t, u.runCommand("move", "reverse", id, "--dry-run"), "about 40 B of changes")
	reverse := u.fetchObject("move", "reverse", id, "--keep-source", "7d")
	u.requireFields(reverse, object{"state": "completed", "destination_group": 1, "reverses_move_id": id})
	u.requireExport(name, expected)
	u.runCommand("partition", "verify", name)
	if forwardBytes, reverseBytes := u.sumReceivedBytes(2), u.sumReceivedBytes(1); reverseBytes >= forwardBytes/20 {
		t.Errorf("the reverse move sent %d bytes; expected under 5%% of %d", reverseBytes, forwardBytes)
	}
	u.runCommand("move", "finalize", reverse.getInteger("id"))
	u.requireFailure("does not retain the source copy", "move", "reverse", reverse.getInteger("id"))
}
