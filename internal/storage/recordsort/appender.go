package recordsort

// batchBytes is the amount of records that an Appender collects before it passes them to a worker.
const batchBytes = 512 << 10

// Appender submits the records of one goroutine, in which a later record of a key wins. It must be the only input of
// its Sorter.
type Appender struct {
	sorter *Sorter
	// batch has the keys and values that no worker has yet, and fieldLengths their lengths, alternately.
	batch        []byte
	fieldLengths []int
	// submittedCount is the number of records before batch.
	submittedCount uint64
}

// NewAppender returns an appender without records.
func (s *Sorter) NewAppender() *Appender { return &Appender{sorter: s} }

// GetRecordCount returns the number of calls of Add.
func (a *Appender) GetRecordCount() uint64 { return a.submittedCount + uint64(len(a.fieldLengths)/2) }

func (a *Appender) getBatchBytes() int { return len(a.batch) + 8*len(a.fieldLengths) }

// Add copies a record. key must not be empty.
func (a *Appender) Add(key, value []byte) error {
	a.batch, a.fieldLengths = append(append(a.batch, key...), value...), append(a.fieldLengths, len(key), len(value))
	if a.getBatchBytes() < batchBytes {
		return nil
	}
	return a.Flush()
}

// Flush submits the collected records. It must precede Sorter.Finish.
func (a *Appender) Flush() error {
	batch, lengths, sequence, inputBytes := a.batch, a.fieldLengths, a.submittedCount, a.getBatchBytes()
	a.batch, a.fieldLengths, a.submittedCount = make([]byte, 0, batchBytes), make([]int, 0, len(lengths)), a.GetRecordCount()
	return a.sorter.Submit(sequence, inputBytes, func(add func(key, value []byte) error) error {
		for ; len(lengths) > 0; batch, lengths = batch[lengths[0]+lengths[1]:], lengths[2:] {
			if err := add(batch[:lengths[0]], batch[lengths[0]:][:lengths[1]]); err != nil {
				return err
			}
		}
		return nil
	})
}
