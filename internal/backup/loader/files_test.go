package loader

import (
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/recordfile"
)

// callbackReader is empty, and calls the function at each read.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

// countConcurrentLongRecords returns the highest number of files that were within a record of 9 MiB at once.
func countConcurrentLongRecords(t *testing.T, isPipe bool, timeout time.Duration) (highestCount int) {
	const fileCount = 3
	var mutex sync.Mutex
	count, haveAllArrived := 0, make(chan struct{})
	waitInRecord := func() {
		mutex.Lock()
		if count++; count == fileCount {
			close(haveAllArrived)
		}
		highestCount = max(highestCount, count)
		mutex.Unlock()
		select {
		case <-haveAllArrived:
		case <-time.After(timeout):
		}
		mutex.Lock()
		defer mutex.Unlock()
		count--
	}
	var files []File
	for range fileCount {
		files = append(files, File{Layout: recordfile.Layout{Format: recordfile.CSV}, IsPipe: isPipe, Open: func() (io.ReadCloser, error) {
			start := strings.NewReader("key,value\nkey," + strings.Repeat("v", 9<<20))
			return io.NopCloser(io.MultiReader(start, callbackReader(waitInRecord), strings.NewReader("\n"))), nil
		}})
	}
	loader, err := New(t.Context(), t.TempDir(), MinMemoryBytes)
	if err != nil {
		t.Fatal(err)
	}
	defer loader.Close()
	if err := loader.AddFiles(files); err != nil {
		t.Fatal(err)
	}
	return highestCount
}

func TestOneFileAtATimeHoldsALongRecord(t *testing.T) {
	if count := countConcurrentLongRecords(t, false, 200*time.Millisecond); count != 1 {
		t.Errorf("%d files held a long record at once, expected 1", count)
	}
}

func TestPipesDoNotWaitForEachOther(t *testing.T) {
	if count := countConcurrentLongRecords(t, true, 20*time.Second); count != 3 {
		t.Errorf("%d pipes held a long record at once, expected 3", count)
	}
}
