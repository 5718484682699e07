package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/recordfile"
)

var jsonLinesLayout = recordfile.Layout{Format: recordfile.JSONLines}

// importIntoMap imports input through a writer that delays earlier batches more than later ones.
func importIntoMap(t *testing.T, input io.Reader) (map[string]string, error) {
	var mutex sync.Mutex
	var batchCount atomic.Int64
	records := make(map[string]string)
	pipeline := &importer{
		onProgress: func(uint64, uint64) {},
		writeBatch: func(_ context.Context, mutations []*bulkmoverpb.Mutation) error {
			time.Sleep(time.Duration(3-batchCount.Add(1)%4) * 5 * time.Millisecond)
			mutex.Lock()
			defer mutex.Unlock()
			for _, mutation := range mutations {
				records[string(mutation.Key)] = string(mutation.Value)
			}
			return bulkmoverpb.ValidateMutations(mutations)
		},
	}
	return records, pipeline.run(t.Context(), input, jsonLinesLayout)
}

// generateRecordLines returns recordCount lines with distinct keys, in key order.
func generateRecordLines(recordCount, valueBytes int) string {
	var lines []byte
	for index := range recordCount {
		lines = recordfile.AppendRecordLine(lines, fmt.Appendf(nil, "key%08d", index), fmt.Appendf(nil, "%0*d", valueBytes, index))
	}
	return string(lines)
}

func requireErrorText(t *testing.T, err error, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if err == nil || !strings.Contains(err.Error(), part) {
			t.Fatalf("error is %v, expected it to contain %q", err, part)
		}
	}
}

func TestImportAcceptsCommonFileForms(t *testing.T) {
	const first, second = `{"key":"a","value":"1"}`, `{"key":"b","value":"2"}`
	for _, input := range []string{
		first + "\n" + second,
		first + "\r\n" + second + "\r\n",
		"\uFEFF" + first + "\n\uFEFF" + second + "\n",
		"\uFEFF\n \r\n" + first + "\n\n\t\n" + second + "\n\n",
	} {
		records, err := importIntoMap(t, iotest.OneByteReader(strings.NewReader(input)))
		if err != nil || !maps.Equal(records, map[string]string{"a": "1", "b": "2"}) {
			t.Errorf("input %q gave %v, %v", input, records, err)
		}
	}
}

func TestImportKeepsLastDuplicate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	expected := make(map[string]string)
	var input []byte
	for index := range 12000 {
		// Rare duplicates leave some batches independent, so that those overlap.
		key, value := fmt.Sprint(index), fmt.Sprintf("%01000d", index)
		if random.IntN(400) == 0 {
			key = fmt.Sprint(max(index-random.IntN(1500), 0))
		}
		expected[key] = value
		input = recordfile.AppendRecordLine(input, []byte(key), []byte(value))
	}
	if records, err := importIntoMap(t, bytes.NewReader(input)); err != nil || !maps.Equal(records, expected) {
		t.Fatalf("import gave %d records and error %v; expected the last value of each of %d keys",
			len(records), err, len(expected))
	}
}

func TestImportStopsAtInvalidLine(t *testing.T) {
	input := "\n" + generateRecordLines(3000, 1000) + "invalid\n" +
		strings.ReplaceAll(generateRecordLines(3000, 1000), "key0", "key1")
	records, err := importIntoMap(t, strings.NewReader(input))
	requireErrorText(t, err, "line 3002: expected a JSON object", "3000 records imported before it")
	if len(records) != 3000 {
		t.Fatalf("%d records were imported, expected 3000", len(records))
	}
}

// endlessLine is a reader that never produces a newline.
type endlessLine struct{}

func (endlessLine) Read(buffer []byte) (int, error) {
	clear(buffer)
	return len(buffer), nil
}

func TestImportRejectsOversizedInput(t *testing.T) {
	prefix := generateRecordLines(2, 1)
	oversizedValue := recordfile.AppendRecordLine(nil, []byte("a"), bytes.Repeat([]byte("v"), bulkmoverpb.MaxValueBytes+1))
	for cause, rest := range map[string]io.Reader{
		"line is longer than":     endlessLine{},
		"value is 16777217 bytes": bytes.NewReader(oversizedValue),
		"mock read failure": io.MultiReader(strings.NewReader(`{"key"`),
			iotest.ErrReader(errors.New("mock read failure"))),
	} {
		_, err := importIntoMap(t, io.MultiReader(strings.NewReader(prefix), rest))
		requireErrorText(t, err, "line 3: ", cause, "2 records imported")
	}
}

func TestImportAcceptsExportOfLargestRecord(t *testing.T) {
	key, value := make([]byte, bulkmoverpb.MaxKeyBytes), make([]byte, bulkmoverpb.MaxValueBytes)
	records, err := importIntoMap(t,
		bytes.NewReader(recordfile.AppendRecordLine([]byte(generateRecordLines(100, 1000)), key, value)))
	if err != nil || records[string(key)] != string(value) {
		t.Fatalf("import gave a value of %d bytes and error %v, expected %d bytes",
			len(records[string(key)]), err, len(value))
	}
}

func TestImportReportsAcknowledgedPrefixAfterWriteFailure(t *testing.T) {
	var firstBatchSize atomic.Int64
	pipeline := &importer{
		onProgress: func(uint64, uint64) {},
		writeBatch: func(_ context.Context, mutations []*bulkmoverpb.Mutation) error {
			if string(mutations[0].Key) != "key00000000" {
				return errors.New("mock write failure")
			}
			firstBatchSize.Store(int64(len(mutations)))
			return nil
		},
	}
	err := pipeline.run(t.Context(), strings.NewReader(generateRecordLines(3000, 1000)), jsonLinesLayout)
	count := firstBatchSize.Load()
	requireErrorText(t, err, fmt.Sprintf("line %d: mock write failure; %d records imported", count+1, count))
}

// validatingWriter counts the mutations of valid batches, and suggests no batch size.
type validatingWriter struct{ mutationCount atomic.Int64 }

func (w *validatingWriter) GetSuggestedBatchBytes() int { return 0 }

func (w *validatingWriter) BatchByRange(_ context.Context, mutations []*bulkmoverpb.Mutation) error {
	w.mutationCount.Add(int64(len(mutations)))
	return bulkmoverpb.ValidateMutations(mutations)
}

func TestImportOfTheShortestRowsKeepsTheLimitsOfABatch(t *testing.T) {
	const rowCount = 2 * bulkmoverpb.MaxBatchKeys
	writer := &validatingWriter{}
	pipeline := &importer{onProgress: func(uint64, uint64) {}, writeBatch: (&batchDivider{writer: writer}).writeBatch}
	input := "key,value\n" + strings.Repeat("a,\n", rowCount) + "b\n"
	err := pipeline.run(t.Context(), strings.NewReader(input), recordfile.Layout{Format: recordfile.CSV})
	requireErrorText(t, err, fmt.Sprintf("line %d: the row ends", rowCount+2), fmt.Sprintf("%d records imported", rowCount))
	if actual := writer.mutationCount.Load(); actual != rowCount {
		t.Errorf("%d mutations were written; expected %d", actual, rowCount)
	}
}

func TestExportKeepsOrderAndReportsFailure(t *testing.T) {
	expected := generateRecordLines(5000, 1000)
	for _, scanError := range []error{nil, errors.New("mock scan failure")} {
		var output bytes.Buffer
		err := exportRecords(t.Context(), func(yield func(*bulkmoverpb.Record, error) bool) {
			for index := range 5000 {
				yield(&bulkmoverpb.Record{
					Key: fmt.Appendf(nil, "key%08d", index), Value: fmt.Appendf(nil, "%01000d", index),
				}, nil)
			}
			if scanError != nil {
				yield(nil, scanError)
			}
		}, &output)
		if !errors.Is(err, scanError) || !strings.HasPrefix(expected, output.String()) ||
			scanError == nil && output.Len() != len(expected) {
			t.Errorf("export gave %d of %d bytes and error %v, expected ordered output and error %v",
				output.Len(), len(expected), err, scanError)
		}
	}
}

func BenchmarkImportPipeline(b *testing.B) {
	input := generateRecordLines(100_000, 1024)
	b.SetBytes(int64(len(input)))
	for b.Loop() {
		pipeline := &importer{
			onProgress: func(uint64, uint64) {},
			writeBatch: func(context.Context, []*bulkmoverpb.Mutation) error { return nil },
		}
		if err := pipeline.run(b.Context(), strings.NewReader(input), jsonLinesLayout); err != nil {
			b.Fatal(err)
		}
	}
}
