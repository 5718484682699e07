package loader

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/porchester-graph/bulkmover/internal/recordfile"
)

const (
	// maxOpenFiles lets several compressed files be read at once, because each uses one core.
	maxOpenFiles = 8
	// A record's sequence is its file's index above lineBits bits that count the file's lines.
	lineBits = 40
)

// File is an input of AddFiles.
type File struct {
	// Name starts each error about the file.
	Name   string
	Layout recordfile.Layout
	Open   func() (io.ReadCloser, error)
	// IsPipe is true if a read can wait for another process.
	IsPipe bool
}

// AddFiles adds the records of files and ends the input. A later record of a key wins, as does one in a later file. The
// error is that of the first invalid record.
func (l *Loader) AddFiles(files []File) error {
	var readers sync.WaitGroup
	var nextIndex atomic.Int64
	var hasFailed atomic.Bool
	for range maxOpenFiles {
		readers.Go(func() {
			for !hasFailed.Load() {
				index := nextIndex.Add(1) - 1
				if index >= int64(len(files)) {
					return
				}
				if !l.addFile(files[index], uint64(index)<<lineBits) {
					hasFailed.Store(true)
				}
			}
		})
	}
	readers.Wait()
	return l.sorter.Finish()
}

// addFile reports whether it has submitted all of file. Otherwise a task has failed or the sort is canceled: an error of
// reading becomes a task, so that the sorter orders it among those of records.
func (l *Loader) addFile(file File, firstSequence uint64) bool {
	submitBlock := func(block recordfile.Block, readError error) bool {
		return l.sorter.Submit(firstSequence+uint64(block.GetFirstLine()), block.GetSize(), func(add func(key, value []byte) error) error {
			if err := cmp.Or(block.VisitRecords(add), readError); err != nil {
				return fmt.Errorf("%s: %w", file.Name, err)
			}
			return nil
		}) == nil && readError == nil
	}
	input, err := file.Open()
	if err != nil {
		return submitBlock(recordfile.Block{}, err)
	}
	defer input.Close()
	reader, err := recordfile.NewReader(countingReader{input, &l.inputBytes}, file.Layout)
	if err != nil {
		return submitBlock(recordfile.Block{}, err)
	}
	for {
		isLong := false
		block, err := reader.ReadBlock(func() {
			// One process can write several pipes, and finish this record only after one that would wait for it.
			if isLong = !file.IsPipe; isLong {
				l.longBlockMutex.Lock()
			}
		})
		isLast := errors.Is(err, io.EOF)
		if isLast {
			err = nil
		}
		isSubmitted := submitBlock(block, err)
		if isLong {
			l.longBlockMutex.Unlock()
		}
		if isLast || !isSubmitted {
			return isSubmitted
		}
	}
}

type countingReader struct {
	input     io.Reader
	byteCount *atomic.Int64
}

func (r countingReader) Read(output []byte) (int, error) {
	byteCount, err := r.input.Read(output)
	r.byteCount.Add(int64(byteCount))
	return byteCount, err
}
