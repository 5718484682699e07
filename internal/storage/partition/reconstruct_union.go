package partition

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// maxUnionBytes bounds the memory of addUnionChunk.
const maxUnionBytes = 64 << 20

// addUnionChunk fills restore with every key of candidates, and the first value that they have for it. The adjacent
// blocks of one damaged range can each be intact in another copy.
func addUnionChunk(restore *Restore, candidates []candidate) error {
	engine, values, unionBytes := restore.store.engine, map[string][]byte{}, 0
	addRecord := func(key, value []byte, _ bool) {
		if _, isFound := values[string(key)]; !isFound && unionBytes <= maxUnionBytes {
			values[string(key)] = bytes.Clone(value)
			unionBytes += len(key) + len(value) + skippedRecordOverheadBytes
		}
	}
	for _, merged := range candidates {
		for _, part := range merged.restore.parts {
			if err := engine.scanTableFile(part.path, addRecord); err != nil {
				return err
			}
		}
	}
	if unionBytes == 0 || unionBytes > maxUnionBytes {
		return fmt.Errorf("the union of the candidates is empty or exceeds %d bytes", maxUnionBytes)
	}
	path, file, err := restore.createFile()
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), engine.writerOptions)
	for _, key := range slices.Sorted(maps.Keys(values)) {
		err = cmp.Or(err, writer.Set(encodeDataKey([]byte(key)), values[key]))
	}
	restore.parts = []*restorePart{{keyRange: restore.keyRange, path: path}}
	return errors.Join(err, writer.Close())
}
