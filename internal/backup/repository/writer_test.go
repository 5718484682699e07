package repository

import (
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestWrittenChunksAreReadBack(t *testing.T) {
	target := openDirectory(t, t.TempDir())
	manifest := writeBackup(t, target)
	records, err := readLatestBackup(t, target)
	if requireNoError(t, err); !maps.Equal(records, newRecords(300)) {
		t.Errorf("the backup has %d records that differ from the 300 written ones", len(records))
	}
	records, err = readRecords(t, target, manifest, formatKey(150))
	if requireNoError(t, err); len(records) != 150 {
		t.Errorf("the backup has %d records from the middle of a chunk on, expected 150", len(records))
	}
}

func TestWriterWithoutChunksMakesEmptyBackup(t *testing.T) {
	target := openDirectory(t, t.TempDir())
	_, err := NewWriter(target, testPartition).Finish(t.Context(), nil)
	requireNoError(t, err)
	records, err := readLatestBackup(t, target)
	if requireNoError(t, err); len(records) != 0 {
		t.Errorf("the backup has %d records", len(records))
	}
}

func TestWriterRefusesOverlappingChunks(t *testing.T) {
	writer := NewWriter(openDirectory(t, t.TempDir()), testPartition)
	for _, firstIndex := range []int{0, 5} {
		chunk, content := buildChunk(t, newRecords(20), newKeyRange(formatKey(firstIndex), formatKey(firstIndex+10)))
		requireNoError(t, writer.AddChunk(t.Context(), chunk, content))
	}
	_, err := writer.Finish(t.Context(), nil)
	requireErrorText(t, err, "two chunks")
}

func TestDamagedBackupIsRefusedWithItsCause(t *testing.T) {
	flipByte := func(content []byte) []byte { content[len(content)/2] ^= 1; return content }
	truncate := func(content []byte) []byte { return content[:len(content)-1] }
	editManifest := func(edit func(*Manifest)) func([]byte) []byte {
		return func(content []byte) []byte {
			manifest, err := decodeManifest(content, true)
			requireNoError(t, err)
			edit(manifest)
			encoded, err := encodeManifest(manifest)
			requireNoError(t, err)
			return encoded
		}
	}
	const manifestPattern, filePattern = "manifests/*/*", "files/*/*/*"
	for _, test := range []struct {
		pattern, expectedText string
		// edit returns nil to delete the object.
		edit func([]byte) []byte
	}{
		{filePattern, "is missing", func([]byte) []byte { return nil }},
		{filePattern, "is truncated", truncate},
		{filePattern, "bytes, expected", func(content []byte) []byte { return append(content, 0) }},
		{filePattern, "does not match its checksum", flipByte},
		{manifestPattern, "is truncated", truncate},
		{manifestPattern, "is truncated", func([]byte) []byte { return []byte{} }},
		{manifestPattern, "does not match its checksum", flipByte},
		{manifestPattern, "needs a newer release", func(content []byte) []byte {
			binary.BigEndian.PutUint32(content[len(manifestMagic):], FormatVersion+1)
			return content
		}},
		{manifestPattern, "lack the keys", editManifest(func(m *Manifest) { m.Ranges[0].Files = m.Ranges[0].Files[1:] })},
		{manifestPattern, "covered twice", editManifest(func(m *Manifest) { m.Ranges = append(m.Ranges, proto.CloneOf(m.Ranges[0])) })},
		{manifestPattern, "run ID", editManifest(func(m *Manifest) { m.Ranges[0].Files[0].RunId = "../.." })},
		{manifestPattern, "inline data", editManifest(func(m *Manifest) { m.Ranges[0].Files[0].File.InlineData = []byte{1} })},
		{manifestPattern, "is that of backup", editManifest(func(m *Manifest) { m.Partition = "other" })},
		{manifestPattern, "its manifest has 300 keys", editManifest(func(m *Manifest) { m.Ranges[0].Summary.DigestLow++ })},
	} {
		directory := t.TempDir()
		target := openDirectory(t, directory)
		writeBackup(t, target)
		paths, err := filepath.Glob(filepath.Join(directory, test.pattern))
		requireNoError(t, err)
		content, err := os.ReadFile(paths[0])
		requireNoError(t, errors.Join(err, os.Remove(paths[0])))
		if edited := test.edit(content); edited != nil {
			requireNoError(t, os.WriteFile(paths[0], edited, 0o600))
		}
		_, err = readLatestBackup(t, target)
		requireErrorText(t, err, test.expectedText)
	}
}
