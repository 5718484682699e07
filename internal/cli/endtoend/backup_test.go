package endtoend

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/testing/s3server"
)

// requireSameContent requires that actual describes the records of partition name.
func (u user) requireSameContent(actual object, name string) {
	u.t.Helper()
	shown := u.fetchObject("partition", "show", name)
	u.requireFields(actual, object{"key_count": shown["key_count"], "digest": shown["digest"]})
}

// checkBackupCommands takes an empty location.
func (u user) checkBackupCommands(location, name string) {
	u.requireFailure("has no finished backup", "backup", "verify", location)
	u.requireFailure("does not exist", "backup", "create", name, location)
	expected := u.createPartition(name, 1, 2000)
	first := u.fetchObject("backup", "create", name, location)
	u.requireSameContent(first, name)
	requireContains(u.t, u.runCommand("partition", "show", name), "Latest backup:")
	u.runCommand("put", name, "added", "value")
	second := u.fetchObject("backup", "create", name, location)
	u.requireFields(second, object{"is_incremental": true, "version": first.getInteger("version") + 1})
	requireEqual(u.t, "the second backup is small", second.getInteger("written_bytes") < first.getInteger("written_bytes")/20, true)
	requireEqual(u.t, "the number of backups", len(u.fetchList("backup", "list", location)), 2)
	u.requireSameContent(u.fetchObject("backup", "verify", location), name)

	u.requireSameContent(u.fetchObject("backup", "restore", location, name+"/latest", "--group", 2), name)
	u.requireSameContent(second, name+"/latest")
	u.runCommand("backup", "restore", location, name+"/first", "--group", 2, "--version", first.getInteger("version"))
	u.requireExport(name+"/first", expected)
	u.requireFailure("at version 999999", "backup", "restore", location, name+"/none", "--group", 2, "--version", 999999)
	u.requireFailure("already exists", "backup", "restore", location, name, "--group", 2)

	u.requireFields(u.fetchObject("backup", "create", name, location, "--full"), object{"is_incremental": false})
	u.requireFailure(`no finished backup of partition "typo"`, "backup", "prune", location, "--keep", 1, "--partition", "typo")
	for _, isDryRun := range []string{"--dry-run=true", "--dry-run=false"} {
		pruned := u.fetchObject("backup", "prune", location, "--keep", 1, isDryRun)
		requireEqual(u.t, "the number of deleted backups", len(pruned.getList("deleted")), 2)
		requireEqual(u.t, "the first backup's files are freed", pruned.getInteger("freed_bytes") > first.getInteger("stored_bytes"), true)
	}
	requireEqual(u.t, "the number of verified backups", len(u.fetchObject("backup", "verify", location).getList("backups")), 1)
}

func TestBackupCommandsWithDirectory(t *testing.T) {
	u, location := useSharedCluster(t), filepath.Join(t.TempDir(), "new", "backups")
	u.checkBackupCommands(location, "http://example.org/../backed up")

	paths, err := filepath.Glob(filepath.Join(location, "files", "*", "*", "*"))
	requireNoError(t, err, os.Truncate(paths[0], 100))
	u.requireFailure("is truncated", "backup", "verify", location)
	u.requireFailure("is truncated", "backup", "restore", location, "from damage", "--group", 1)
	u.requireFailure("does not exist", "partition", "show", "from damage")
	u.requireExit(u.newCommand("backup", "create", "http://example.org/../backed up", location), 0, "in full")
	u.requireExit(u.newCommand("backup", "list", "ftp://host/path"), 2, "neither a directory nor")
}

func TestBackupCommandsWithS3(t *testing.T) {
	u := useSharedCluster(t)
	s3server.Start(t)
	u.checkBackupCommands("s3://"+s3server.Bucket+"/prefix", "backed up to S3")
}

func TestBackupOfAllPartitionsRestoresIntoAnotherCluster(t *testing.T) {
	t.Parallel()
	u, location := startOwnCluster(t, t.TempDir(), 2), t.TempDir()
	expected := map[string]string{"a": u.createPartition("a", 1, 3000), "b": u.createPartition("b", 2, 10)}
	u.runCommand("partition", "create", "empty", "--group", 1)
	expected["empty"] = ""
	requireEqual(t, "the number of backups", len(u.fetchList("backup", "create", "--all", location)), 3)

	other := user{shared, t}
	other.requireFailure(`no finished backup of partition "all/unknown"; it has backups of "a", "b", "empty".`, "backup", "restore", location, "all/unknown", "--group", 1)
	slow := other.newCommand("backup", "restore", location, "all/a", "--partition", "a", "--group", 1, "--max-rate", "10KB/s")
	requireNoError(t, slow.Start())
	waitUntil(t, "the restore has begun", func() bool {
		return other.newCommand("partition", "drop", "all/a", "--yes").Run() == nil
	})
	requireEqual(t, "the dropped restore fails", slow.Wait() != nil && slow.ProcessState.ExitCode() == 1, true)
	for name, records := range expected {
		other.runCommand("backup", "restore", location, "all/"+name, "--partition", name, "--group", 1)
		other.requireExport("all/"+name, records)
	}
}
