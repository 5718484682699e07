package cli

import (
	"bytes"
	"encoding/json"
	"testing"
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
		block := appendRecordLine(nil, []byte("a"), bytes.Repeat([]byte("}"), valueBytes))
		block = appendRecordLine(block, []byte("b"), nil)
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
