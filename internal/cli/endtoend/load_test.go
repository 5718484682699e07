package endtoend

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/bulkload"
)

func writeInputFile(t *testing.T, name, content string) string {
	t.Helper()
	path, data := filepath.Join(t.TempDir(), name), []byte(content)
	if strings.HasSuffix(name, ".gz") {
		var compressed bytes.Buffer
		writer := gzip.NewWriter(&compressed)
		_, err := writer.Write(data)
		requireNoError(t, err, writer.Close())
		data = compressed.Bytes()
	}
	requireNoError(t, os.WriteFile(path, data, 0o600))
	return path
}

func TestLoadKeepsTheLastRecordOfEachKey(t *testing.T) {
	u, temporaryDirectory := useSharedCluster(t), t.TempDir()
	command := u.newCommand("load", "loaded", "--group", 2, "--atomic-prefix", "until:/", "--temporary-directory", temporaryDirectory,
		writeInputFile(t, "first.CSV", "value,key\r\nold,c/1\r\nold,b/1\r\nold,a/1\r\n\"x,\"\"y\"\"\",a/1\r\n"),
		writeInputFile(t, "second.tsv.gz", "key\tvalue_base64\nc/1\tb2xk\nb/1\t/w==\n"),
		writeInputFile(t, "empty.jsonl", ""), "-")
	command.Stdin = strings.NewReader(`{"key":"c/1","value":""}`)
	u.requireExit(command, 0, "")
	u.requireExport("loaded", `{"key":"a/1","value":"x,\"y\""}`+"\n"+`{"key":"b/1","value_base64":"/w=="}`+"\n"+`{"key":"c/1","value":""}`+"\n")
	u.requireFields(u.fetchObject("partition", "show", "loaded"), object{"group": 2, "atomic_prefix": "until:/"})
	u.runCommand("put", "loaded", "d/1", "new")
	u.runCommand("partition", "verify", "loaded")
	files, err := os.ReadDir(temporaryDirectory)
	requireNoError(t, err)
	requireEqual(t, "the number of temporary files", len(files), 0)
}

func TestLoadAndImportReadNamedColumns(t *testing.T) {
	u, name := useSharedCluster(t), "named columns"
	first, columns := writeInputFile(t, "first.csv", "id,name,email\n1,a,a@example.org\n"), []any{"--key-column", "id", "--value-column", "email"}
	u.requireFailure("pass --key-column", "load", name, first)
	loaded := u.fetchObject(append([]any{"load", name, first}, columns...)...)
	u.requireFields(u.fetchObject("partition", "show", name), object{"group": loaded["group"], "key_count": 1})
	u.runCommand(append([]any{"import", name, writeInputFile(t, "second.tsv.gz", "email\tid\nb\t2\n")}, columns...)...)
	u.runCommand("import", name, writeInputFile(t, "third.txt.gz", `{"key":"3","value":"c"}`))
	u.runCommand("import", name, writeInputFile(t, "empty.jsonl", ""))
	u.requireExport(name, `{"key":"1","value":"a@example.org"}`+"\n"+`{"key":"2","value":"b"}`+"\n"+`{"key":"3","value":"c"}`+"\n")
}

func TestLoadOfSeveralChunksEqualsItsImport(t *testing.T) {
	u := useSharedCluster(t)
	sorted := u.createPartition("imported before a load", 1, 40000)
	lines := strings.SplitAfter(sorted, "\n")
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(lines), func(a, b int) { lines[a], lines[b] = lines[b], lines[a] })
	loaded := u.fetchObject("load", "loaded in chunks", writeInputFile(t, "shuffled.jsonl", strings.Join(lines, "")), "--group", 2)
	u.requireSameContent(loaded, "imported before a load")
	u.requireExport("loaded in chunks", sorted)
}

func TestRefusedLoadCreatesNothing(t *testing.T) {
	u, valid := useSharedCluster(t), writeInputFile(t, "valid.csv", "key,value\na,1\n")
	invalid := writeInputFile(t, "invalid.csv", "key,value\n"+strings.Repeat("a,1\n", 300000)+"b\n"+strings.Repeat(",1\n", 300000))
	u.requireFailure(fmt.Sprintf("file %q: line 300002: the row ends", invalid),
		"load", "refused", valid, invalid, writeInputFile(t, "later.csv", "title\n"), "--group", 1)
	u.requireFailure(`empty.jsonl" has no records`, "load", "refused", writeInputFile(t, "empty.jsonl", ""), "--group", 1)
	u.requireFailure(`header.csv" has no records`, "load", "refused", writeInputFile(t, "header.csv", "key,value\n"), "--group", 1)
	u.requireExit(u.newCommand("load", "refused", valid, "--group", 0), 2, "numbered from 1")
	u.requireFailure("no such file", "load", "refused", valid, valid+".csv", "--group", 1)
	u.requireFailure("data group 99 does not exist", "load", "refused", valid, "--group", 99)
	u.requireFailure("--temporary-directory", "load", "refused", valid, "--group", 1, "--temporary-directory", valid)
	u.requireExit(u.newCommand("load", "refused", writeInputFile(t, "edges.txt", ""), "--group", 1), 2, "give its --format")
	u.requireExit(u.newCommand("load", "refused", valid, "--group", 1, "--memory", "1MB"), 2, "512MiB")
	u.requireFailure("does not exist", "partition", "show", "refused")

	u.runCommand("load", "refused", writeInputFile(t, "edges.txt", "key\tvalue\na\t1\n"), "--group", 1, "--format", "tsv")
	u.requireFailure("already exists", "load", "refused", valid, "--group", 1)
}

func TestInterruptEndsLoadThatWaitsForPipes(t *testing.T) {
	u, directory := useSharedCluster(t), t.TempDir()
	unopened, silent := filepath.Join(directory, "unopened.csv"), filepath.Join(directory, "silent.csv")
	requireNoError(t, syscall.Mkfifo(unopened, 0o600), syscall.Mkfifo(silent, 0o600))
	command := u.newCommand("load", "interrupted load", unopened, silent, "--group", 1)
	requireNoError(t, command.Start())
	defer time.AfterFunc(20*time.Second, func() { _ = command.Process.Kill() }).Stop()
	writer, err := os.OpenFile(silent, os.O_WRONLY, 0)
	requireNoError(t, err, command.Process.Signal(os.Interrupt))
	defer writer.Close()
	if err := command.Wait(); err == nil || !command.ProcessState.Exited() {
		t.Fatalf("the interrupted load ended with %v; expected an exit code above 0", err)
	}
	u.requireFailure("does not exist", "partition", "show", "interrupted load")
}

func TestBackupOfAnExporterIsRestored(t *testing.T) {
	u, location := useSharedCluster(t), t.TempDir()
	writer, err := bulkload.NewWriter(t.Context(), location, "exported", bulkload.Options{AtomicPrefix: "key"})
	requireNoError(t, err)
	const keyCount = 30000
	for index := range 3 * keyCount {
		requireNoError(t, writer.Add(fmt.Appendf(nil, "%05d", index*7%keyCount), fmt.Append(nil, index/keyCount)))
	}
	summary, err := writer.Finish()
	requireNoError(t, err, writer.Close())
	u.runCommand("backup", "restore", location, "exported", "--group", 1)
	u.requireFields(u.fetchObject("partition", "show", "exported"), object{"digest": summary.Digest, "atomic_prefix": "key"})
	var expected strings.Builder
	for index := range keyCount {
		fmt.Fprintf(&expected, `{"key":"%05d","value":"2"}`+"\n", index)
	}
	u.requireExport("exported", expected.String())
}
