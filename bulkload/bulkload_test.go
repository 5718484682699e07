package bulkload_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/bulkload"
)

func Example() {
	directory, err := os.MkdirTemp("", "edges")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(directory)
	writer, err := bulkload.NewWriter(context.Background(), directory, "follows", bulkload.Options{AtomicPrefix: "until:/"})
	if err != nil {
		log.Fatal(err)
	}
	defer writer.Close()
	for _, edge := range []string{"v2/v1", "v1/v3", "v2/v1"} {
		if err := writer.Add([]byte(edge), nil); err != nil {
			log.Fatal(err)
		}
	}
	summary, err := writer.Finish()
	fmt.Println(summary.KeyCount, err)
	// Output: 2 <nil>
}

func TestInvalidRecordFailsTheWholeBackup(t *testing.T) {
	directory := t.TempDir()
	writer, err := bulkload.NewWriter(t.Context(), directory, "p", bulkload.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	_, _, _ = writer.Add([]byte("a"), nil), writer.Add(nil, nil), writer.Add([]byte("b"), nil)
	if _, err := writer.Finish(); err == nil || !strings.Contains(err.Error(), "record 2: key is 0 bytes") {
		t.Errorf("Finish gave %v, expected the error of record 2", err)
	}
	if files, err := os.ReadDir(directory); err != nil || len(files) > 0 {
		t.Errorf("the location has %v, %v; expected no file", files, err)
	}
}

// BenchmarkUnsortedEdges writes records of 64 bytes.
func BenchmarkUnsortedEdges(b *testing.B) {
	const recordCount = 4 << 20
	b.SetBytes(64 * recordCount)
	for b.Loop() {
		writer, err := bulkload.NewWriter(b.Context(), b.TempDir(), "p", bulkload.Options{})
		if err != nil {
			b.Fatal(err)
		}
		var record []byte
		for index := range uint64(recordCount) {
			record = fmt.Appendf(record[:0], "%016x%048d", index*0x9E3779B97F4A7C15, index)
			_ = writer.Add(record[:24], record[24:]) // Finish repeats an error.
		}
		if _, err := writer.Finish(); err != nil {
			b.Fatal(err)
		}
		_ = writer.Close()
	}
}
