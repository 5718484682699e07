package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/recordfile"
)

// prefixCheckingWriter counts the writes after which its content ends with a valid line.
type prefixCheckingWriter struct {
	content          []byte
	validPrefixCount int
}

func (w *prefixCheckingWriter) Write(data []byte) (int, error) {
	w.content = append(w.content, data...)
	trimmed := bytes.TrimSpace(w.content)
	if json.Valid(trimmed[bytes.LastIndexByte(trimmed, '\n')+1:]) {
		w.validPrefixCount++
	}
	return len(data), nil
}

func TestExportIsValidOnlyAfterItsLastWrite(t *testing.T) {
	// The first record ends at each offset around the limit of one write.
	for valueBytes := maxAtomicWriteBytes - 40; valueBytes < maxAtomicWriteBytes+2; valueBytes++ {
		block := recordfile.AppendRecordLine(nil, []byte("a"), bytes.Repeat([]byte("}"), valueBytes))
		block = recordfile.AppendRecordLine(block, []byte("b"), nil)
		written := &prefixCheckingWriter{}
		output := &exportOutput{output: written}
		for range 2 {
			if _, err := output.Write(block); err != nil {
				t.Fatal(err)
			}
		}
		if written.validPrefixCount != 0 {
			t.Fatalf("with a value of %d bytes, an unfinished export was valid", valueBytes)
		}
		if err := output.finishExport(nil); err != nil || !bytes.Equal(written.content, bytes.Repeat(block, 2)) {
			t.Fatalf("with a value of %d bytes, the export differs from its records (error: %v)", valueBytes, err)
		}
	}
}

// limitedFile is a file on a disk with room for limitBytes.
type limitedFile struct {
	*os.File
	limitBytes int64
}

func (f limitedFile) Write(data []byte) (int, error) {
	offset, _ := f.Seek(0, io.SeekCurrent)
	byteCount, err := f.File.Write(data[:min(int64(len(data)), f.limitBytes-offset)])
	if byteCount < len(data) {
		err = syscall.ENOSPC
	}
	return byteCount, err
}

func TestExportThatFillsItsDiskEndsWithAnInvalidLine(t *testing.T) {
	line := recordfile.AppendRecordLine(nil, []byte("key"), []byte("value"))
	for limitBytes := 1; limitBytes < 2*len(line)-1; limitBytes++ {
		file, err := os.Create(filepath.Join(t.TempDir(), "export"))
		if err != nil {
			t.Fatal(err)
		}
		output := &exportOutput{output: limitedFile{file, int64(limitBytes)}}
		_, err = output.Write(bytes.Repeat(line, 3))
		exportErr := output.finishExport(err)
		content, err := os.ReadFile(file.Name())
		if err := errors.Join(err, file.Close()); err != nil {
			t.Fatal(err)
		}
		written := &prefixCheckingWriter{}
		if _, _ = written.Write(content); exportErr == nil || written.validPrefixCount != 0 {
			t.Errorf("with room for %d bytes, the export returned %v and wrote %q", limitBytes, exportErr, content)
		}
	}
}
