package repository

import (
	"bytes"
	"flag"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
)

// fixtureDirectory has a backup that a release has written. It never changes: a new format gets another.
const fixtureDirectory = "testdata/format1"

var writesFixture = flag.Bool("write-fixture", false, "write the fixture, which must not exist")

func writeFixture(t *testing.T) {
	requireNoError(t, os.MkdirAll("testdata", 0o755))
	requireNoError(t, os.Mkdir(fixtureDirectory, 0o755))
	source, run := newSourceStore(t), NewRun(openDirectory(t, fixtureDirectory), testPartition, "fixture")
	backedUp := &clusterpb.BackupRange{Bounds: &clusterpb.KeyRange{}}
	for key, value := range newRecords(100) {
		source.writeRecord(key, value, false)
	}
	backedUp.Checkpoint = &clusterpb.Checkpoint{ChangesThrough: source.store.GetState().AppliedIndex}
	source.exportFile(run, backedUp, newKeyRange("", formatKey(50)))
	source.writeRecord(formatKey(1), "", true)
	source.exportFile(run, backedUp, newKeyRange(formatKey(50), "l"))
	source.exportFile(run, backedUp, newKeyRange("l", ""))
	source.writeRecord("new", "", false)
	source.finishBackup(run, backedUp)
}

func TestReleasedFormatIsRead(t *testing.T) {
	if *writesFixture {
		writeFixture(t)
	}
	source := openDirectory(t, fixtureDirectory)
	manifest, err := FindBackup(t.Context(), source, Selection{Partition: testPartition})
	requireNoError(t, err)
	expected := newRecords(100)
	expected["new"] = ""
	delete(expected, formatKey(1))
	records, err := readRecords(t, source, manifest, "")
	if requireNoError(t, err); !maps.Equal(records, expected) || GetSummary(manifest).Version != 102 {
		t.Errorf("the fixture has version %d and the records %v", GetSummary(manifest).Version, records)
	}
}

func addFixtureSeeds(f *testing.F, pattern string, convert func([]byte) []byte) {
	paths, err := filepath.Glob(filepath.Join(fixtureDirectory, pattern))
	if requireNoError(f, err); len(paths) == 0 {
		f.Fatalf("the fixture has no file %s", pattern)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireNoError(f, err)
		f.Add(convert(content))
	}
}

// FuzzManifest also frames its input, so that the checksum does not hide the checks of the message.
func FuzzManifest(f *testing.F) {
	addFixtureSeeds(f, "manifests/*/*", bytes.Clone)
	addFixtureSeeds(f, "manifests/*/*", func(content []byte) []byte { return content[manifestHeaderBytes : len(content)-32] })
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, encoded := range [][]byte{input, frameManifest(FormatVersion, input)} {
			_, _ = decodeManifest(encoded, false)
			manifest, err := decodeManifest(encoded, true)
			if err != nil {
				continue
			}
			reencoded, err := encodeManifest(manifest)
			requireNoError(t, err)
			if decoded, err := decodeManifest(reencoded, true); err != nil || !proto.Equal(decoded, manifest) {
				t.Fatalf("{%v} is decoded as {%v}: %v", manifest, decoded, err)
			}
			// The reader relies on the checks: it may fail, but not panic.
			_, _ = readRecords(t, openDirectory(t, fixtureDirectory), manifest, "")
		}
	})
}

func FuzzTable(f *testing.F) {
	addFixtureSeeds(f, "files/*/*/*", bytes.Clone)
	f.Fuzz(func(t *testing.T, input []byte) {
		var previousKey []byte
		_ = partition.ScanExternalTable(bytes.NewReader(input), int64(len(input)), func(key, _ []byte, _ bool) error {
			if bytes.Compare(key, previousKey) <= 0 {
				t.Fatalf("key %q follows %q", key, previousKey)
			}
			previousKey = bytes.Clone(key)
			return nil
		})
	})
}
