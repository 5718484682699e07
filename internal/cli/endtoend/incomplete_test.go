package endtoend

import (
	"errors"
	"io"
	"os"
	"strings"
	"testing"
)

func TestPlanDoesNotFillGroupThatWasDrainedSince(t *testing.T) {
	t.Parallel()
	u := startOwnCluster(t, t.TempDir(), 2)
	u.createPartition("p", 1, 10)
	plan := u.runCommand("group", "drain", 1, "--window", 0, "--dry-run", "--json")
	u.runCommand("group", "drain", 2, "--window", 0)
	command := u.newCommand("rebalance", "apply", "-")
	command.Stdin = strings.NewReader(plan)
	u.requireExit(command, 1, "group 2 is draining")
	requireEqual(t, "the move count", len(u.fetchList("move", "list")), 0)
}

func TestNodeExportToClosedPipeLeavesNoCopy(t *testing.T) {
	t.Parallel()
	u := startOwnCluster(t, t.TempDir(), 1)
	u.createPartition("p", 1, 10)
	u.runCommand("partition", "verify", "p") // Every node then has the records.
	requireNoError(t, u.stop())
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer writer.Close()
	requireNoError(t, reader.Close())
	temporaryDirectory := t.TempDir()
	command := u.newCommand("node", "export", u.Nodes[3].DataDirectory, "p", "--temporary-directory", temporaryDirectory)
	var stderr strings.Builder
	command.Stdout, command.Stderr = writer, &stderr
	_ = command.Run()
	entries, err := os.ReadDir(temporaryDirectory)
	requireNoError(t, err)
	requireEqual(t, "the number of temporary entries", len(entries), 0)
	requireContains(t, stderr.String(), "broken pipe")

	// A terminal shows both streams.
	combined, err := u.newCommand("node", "export", u.Nodes[3].DataDirectory, "p").CombinedOutput()
	requireNoError(t, err)
	requireContains(t, string(combined), "\"}\nExported 10 records")
}

func TestTransferFailsIfItsPartitionIsCreatedAgain(t *testing.T) {
	u, name := useSharedCluster(t), t.Name()
	recreatePartition := func() {
		u.runCommand("partition", "drop", name, "--yes")
		u.runCommand("partition", "create", name, "--group", 1)
	}
	u.runCommand("partition", "create", name, "--group", 1)
	var stderr strings.Builder

	// Each transfer is larger than a pipe's buffer, so its command has started and cannot end before the drop.
	command := u.newCommand("import", name, "-")
	command.Stderr = &stderr
	input, err := command.StdinPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	_, err = io.WriteString(input, `{"key": "k", "value": "`+strings.Repeat("v", 4<<20))
	requireNoError(t, err)
	recreatePartition()
	_, err = io.WriteString(input, `"}`)
	requireNoError(t, errors.Join(err, input.Close()))
	requireEqual(t, "whether the import failed", command.Wait() != nil, true)
	requireContains(t, stderr.String(), "dropped and created again")

	stderr.Reset()
	command = u.newCommand("export", name)
	command.Stderr = &stderr
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	_, err = output.Read(make([]byte, 1))
	requireNoError(t, err)
	recreatePartition()
	exported, err := io.ReadAll(output)
	requireNoError(t, err)
	requireEqual(t, "whether the export failed", command.Wait() != nil, true)
	requireContains(t, stderr.String(), "dropped and created again")

	command = u.newCommand("import", name, "-")
	command.Stdin = strings.NewReader("{" + string(exported))
	u.requireExit(command, 1, "line 2")
}
