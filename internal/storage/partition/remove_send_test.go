package partition

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/filesystem"
	"github.com/porchester-graph/bulkmover/move/staging"
)

// A sender's descriptor is no link, so Remove truncates an ingested file that has left the staging area.
func TestReceiverRejectsFileThatRemoveTruncatedDuringItsSend(t *testing.T) {
	const storeID = 1
	content := generateBytes(newRandom(1), 3*truncationStepBytes)
	checksum := xxh3.Hash128(content)
	file := &clusterpb.File{ChecksumHigh: checksum.Hi, ChecksumLow: checksum.Lo, Size: uint64(len(content))}
	stageFile := func(area *staging.Area, input io.Reader) error {
		return area.Stage(t.Context(), storeID, file,
			func() (io.ReadCloser, error) { return io.NopCloser(input), nil }, unpaced)
	}
	sender, err := staging.Open(filesystem.System, t.TempDir())
	requireNoError(t, err)
	receiver, err := staging.Open(filesystem.System, t.TempDir())
	requireNoError(t, err)
	storeDirectory := t.TempDir()
	requireNoError(t, stageFile(sender, bytes.NewReader(content)))
	requireNoError(t, os.Link(sender.GetPath(storeID, file), filepath.Join(storeDirectory, "1.sst")))

	sent, err := sender.OpenFile(storeID, file)
	requireNoError(t, err)
	defer sent.Close()
	requireNoError(t, sender.RemoveStore(t.Context(), storeID, unpaced))
	requireNoError(t, newTestEngine(t, vfs.Default).Remove(t.Context(), storeDirectory, unpaced))
	if err := stageFile(receiver, sent); !errors.Is(err, staging.ErrDamaged) || receiver.Has(storeID, file) {
		t.Fatalf("staging the truncated file returned %v, expected ErrDamaged and no staged file", err)
	}

	requireNoError(t, stageFile(receiver, bytes.NewReader(content)))
	if staged, err := os.ReadFile(receiver.GetPath(storeID, file)); err != nil || !bytes.Equal(staged, content) {
		t.Errorf("the file from another holder has %d bytes and error %v, expected the original %d bytes",
			len(staged), err, len(content))
	}
}
