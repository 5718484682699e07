package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"os"
)

// Damage to Bolt's own structures can remove the newest entries, which no checksum of an entry shows. So a second file
// holds an index that the log is known to reach. It is raised after the log's sync, and so needs no sync of its own.

func (s LogStore) recordEnd(index uint64) error {
	_, err := s.endFile.WriteAt(binary.BigEndian.AppendUint64(nil, index), 0)
	return err
}

// DeleteRange implements raft.LogStore.
func (s LogStore) DeleteRange(first, last uint64) error {
	lastIndex, err := s.LastIndex()
	if err == nil && last >= lastIndex {
		s.isEndDeleted.Store(true)
		err = errors.Join(s.recordEnd(0), s.endFile.Sync())
	}
	if err != nil {
		return err
	}
	return s.BoltStore.DeleteRange(first, last)
}

// Close closes both files.
func (s LogStore) Close() error { return errors.Join(s.BoltStore.Close(), s.endFile.Close()) }

// checkEnd returns an error if the log ends before the recorded index.
func (s LogStore) checkEnd() error {
	var recordedIndex uint64
	if err := binary.Read(s.endFile, binary.BigEndian, &recordedIndex); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	lastIndex, err := s.LastIndex()
	if err == nil && lastIndex < recordedIndex {
		return fmt.Errorf("it ends at index %d, but had reached %d", lastIndex, recordedIndex)
	}
	return err
}

// checkMetaPages verifies both meta pages of the Bolt file at path. If the newer one is damaged, Bolt silently undoes
// its last transaction. A crash does not tear one, because it is within one sector.
func checkMetaPages(path string) error {
	const metaOffset, pageSizeOffset, checksumOffset = 16, 24, 72
	if info, err := os.Stat(path); errors.Is(err, os.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	page, offset := make([]byte, checksumOffset+8), int64(0)
	for pageIndex := range 2 {
		if _, err := file.ReadAt(page, offset); err != nil {
			return err
		}
		hash := fnv.New64a()
		_, _ = hash.Write(page[metaOffset:checksumOffset]) // It never fails.
		if hash.Sum64() != binary.NativeEndian.Uint64(page[checksumOffset:]) {
			return fmt.Errorf("meta page %d does not match its checksum", pageIndex)
		}
		offset = int64(binary.NativeEndian.Uint32(page[pageSizeOffset:]))
	}
	return nil
}
