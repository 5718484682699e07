package raftlog

import (
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
)

const (
	blockBytes        = 4096
	segmentNameFormat = "%016x-%016x.segment"
	zeroFillName      = "segment.next"

	writeCategory vfs.DiskWriteCategory = "raft-log"
)

var errReleased = errors.New("offset is in a released segment")

// segment is a file that holds the stream offsets [start, end), both multiples of blockBytes.
type segment struct {
	start, end uint64
	// file is open from the first write until the whole segment is synced, and each read opens the file itself.
	// A log of any length therefore holds few descriptors. fileMutex guards the field, not the file's use.
	fileMutex sync.Mutex
	file      vfs.File
	// users counts operations on the segment. It rises only while the segment is in segmentSet.segments.
	users sync.WaitGroup
}

// closeFile must not run during a write or a sync of the segment.
func (s *segment) closeFile() error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	file := s.file
	s.file = nil
	if file == nil {
		return nil
	}
	return file.Close()
}

// segmentSet maps stream offsets to files. It keeps already written files mapped ahead of the
// writer, so that the writer's fdatasync has no file metadata to commit.
type segmentSet struct {
	fs        vfs.FS
	directory string
	limits    limits
	// isDamaged makes missing segments and unreadable blocks read as zeros, which OpenDamaged reports as gaps.
	isDamaged bool
	// failure is the first write or sync error, or ErrClosed. It is never cleared.
	failure atomic.Pointer[error]

	// extendMutex is held from the choice of a new segment's offsets until its name is durable, so
	// that power loss leaves no gap between segments.
	extendMutex sync.Mutex

	// mutex guards the fields below. It is never held during I/O.
	mutex sync.Mutex
	// segments are contiguous and have durable names.
	segments []*segment
	// endOffset is the start of the next segment. It changes only under extendMutex too.
	endOffset uint64
}

// openSegments maps the segments from startOffset on and removes the earlier ones.
func (s *segmentSet) openSegments(startOffset uint64) error {
	names, err := s.fs.List(s.directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	s.endOffset = startOffset
	for _, name := range names {
		start, end, isSegment := parseSegmentName(name)
		if name == zeroFillName || isSegment && end <= startOffset {
			if err := s.fs.Remove(s.fs.PathJoin(s.directory, name)); err != nil {
				return err
			}
			continue
		}
		if !isSegment {
			continue
		}
		if missingStart := s.endOffset - s.endOffset%blockBytes; start > s.endOffset && s.isDamaged {
			s.endOffset = missingStart
			if err := s.addSegment(start-missingStart, s.createEmptyFile); err != nil {
				return err
			}
		}
		if start > s.endOffset || start < s.endOffset && len(s.segments) > 0 {
			return fmt.Errorf("%w: found segment %s, expected one at offset %#x", ErrCorrupt, name, s.endOffset)
		}
		s.segments = append(s.segments, &segment{start: start, end: end})
		s.endOffset = end
	}
	if s.endOffset%blockBytes != 0 {
		return fmt.Errorf("%w: no segment holds offset %#x", ErrCorrupt, startOffset)
	}
	return nil
}

func parseSegmentName(name string) (start, end uint64, isSegment bool) {
	_, err := fmt.Sscanf(name, segmentNameFormat, &start, &end)
	return start, end, err == nil && name == fmt.Sprintf(segmentNameFormat, start, end) &&
		start < end && start%blockBytes == 0 && end%blockBytes == 0
}

func (s *segmentSet) getPath(start, end uint64) string {
	return s.fs.PathJoin(s.directory, fmt.Sprintf(segmentNameFormat, start, end))
}

func (s *segmentSet) getEndOffset() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.endOffset
}

// recordFailure makes err permanent, unless it is nil, and returns it.
func (s *segmentSet) recordFailure(err error) error {
	if err != nil {
		failure := err // keeps err off the heap on the success path
		s.failure.CompareAndSwap(nil, &failure)
	}
	return err
}

func (s *segmentSet) getFailure() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// syncDirectory makes a failure permanent, because a later success would not cover the lost update.
func (s *segmentSet) syncDirectory() error {
	return s.recordFailure(durablefs.SyncDirectory(s.fs, s.directory))
}

// acquireSegment returns the segment that holds offset, or nil. The caller calls users.Done.
func (s *segmentSet) acquireSegment(offset uint64) *segment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The search starts at the end, where the writer is.
	for _, candidate := range slices.Backward(s.segments) {
		if candidate.start <= offset && offset < candidate.end {
			candidate.users.Add(1)
			return candidate
		}
	}
	return nil
}

// visitRange calls visit for each part [from, to) of the offsets [start, end) that is in one segment.
func (s *segmentSet) visitRange(start, end uint64, visit func(current *segment, from, to uint64) error) error {
	for start < end {
		current := s.acquireSegment(start)
		if current == nil {
			return errReleased
		}
		to := min(end, current.end)
		err := visit(current, start, to)
		current.users.Done()
		if err != nil {
			return fmt.Errorf("segment %s: %w", s.getPath(current.start, current.end), err)
		}
		start = to
	}
	return nil
}

// getWritableFile returns the file of current, which it opens if necessary.
func (s *segmentSet) getWritableFile(current *segment) (vfs.File, error) {
	current.fileMutex.Lock()
	defer current.fileMutex.Unlock()
	if current.file == nil {
		file, err := s.fs.OpenReadWrite(s.getPath(current.start, current.end), writeCategory)
		if err != nil {
			return nil, err
		}
		current.file = file
	}
	return current.file, nil
}

// readAt fills data from offset. Offsets past the end of a segment's file read as zeros.
func (s *segmentSet) readAt(data []byte, offset uint64) error {
	err := s.readFiles(data, offset)
	if !s.isDamaged || !errors.Is(err, syscall.EIO) {
		return err
	}
	for len(data) > 0 {
		block := data[:min(uint64(len(data)), blockBytes-offset%blockBytes)]
		if err := s.readFiles(block, offset); errors.Is(err, syscall.EIO) {
			clear(block)
		} else if err != nil {
			return err
		}
		data, offset = data[len(block):], offset+uint64(len(block))
	}
	return nil
}

func (s *segmentSet) readFiles(data []byte, offset uint64) error {
	return s.visitRange(offset, offset+uint64(len(data)), func(current *segment, from, to uint64) error {
		file, err := s.fs.Open(s.getPath(current.start, current.end))
		if err != nil {
			return err
		}
		defer file.Close()
		part := data[from-offset : to-offset]
		byteCount, err := file.ReadAt(part, int64(from-current.start))
		if errors.Is(err, io.EOF) {
			clear(part[byteCount:])
			return nil
		}
		return err
	})
}

// writeAt writes data at offset. If the prepared segments end too early, it adds empty ones instead
// of waiting for the zero fill. Each costs the writer two syncs, so a burst gets the largest size.
func (s *segmentSet) writeAt(data []byte, offset uint64) error {
	end := offset + uint64(len(data))
	for s.getEndOffset() < end {
		sizeBytes := s.chooseSegmentBytes(end)
		if uint64(len(data)) > sizeBytes {
			sizeBytes = s.limits.maxSegmentBytes
		}
		if err := s.addEmptySegment(sizeBytes); err != nil {
			return err
		}
	}
	return s.visitRange(offset, end, func(current *segment, from, to uint64) error {
		file, err := s.getWritableFile(current)
		if err == nil {
			_, err = file.WriteAt(data[from-offset:to-offset], int64(from-current.start))
		}
		return err
	})
}

// addEmptySegment appends a segment whose blocks are allocated but not written, so that it stays writable on a full disk.
func (s *segmentSet) addEmptySegment(sizeBytes uint64) error {
	return s.addSegment(sizeBytes, func(path string) error {
		file, err := s.fs.Create(path, writeCategory)
		if err != nil {
			return err
		}
		// A disk without room for sizeBytes can still take the pending records. Preallocate keeps the file's length,
		// and a file system may free blocks beyond that, so the last block is written.
		if file.Preallocate(0, int64(sizeBytes)) == nil {
			_, err = file.WriteAt(zeros[:blockBytes], int64(sizeBytes-blockBytes))
		}
		return errors.Join(err, file.Close())
	})
}

func (s *segmentSet) createEmptyFile(path string) error {
	file, err := s.fs.Create(path, writeCategory)
	if err != nil {
		return err
	}
	return file.Close()
}

// syncRange syncs the segments concurrently, because a burst can span many of a new log's small ones.
func (s *segmentSet) syncRange(start, end uint64) error {
	var earlierSyncs errgroup.Group
	err := s.visitRange(start, end, func(current *segment, from, to uint64) error {
		if to == end {
			return s.syncSegment(current, to)
		}
		earlierSyncs.Go(func() error { return s.syncRange(from, to) })
		return nil
	})
	return errors.Join(err, earlierSyncs.Wait())
}

// syncSegment syncs current, which has been written up to offset. A full segment is never written again.
func (s *segmentSet) syncSegment(current *segment, offset uint64) error {
	file, err := s.getWritableFile(current)
	if err != nil {
		return err
	}
	if err := file.SyncData(); err != nil || offset < current.end {
		return err
	}
	return current.closeFile()
}

// addSegment appends a segment of sizeBytes, whose file createFile must put at path.
func (s *segmentSet) addSegment(sizeBytes uint64, createFile func(path string) error) error {
	s.extendMutex.Lock()
	defer s.extendMutex.Unlock()
	if err := s.getFailure(); err != nil {
		return err
	}
	start := s.getEndOffset()
	if err := createFile(s.getPath(start, start+sizeBytes)); err != nil {
		return fmt.Errorf("add segment at offset %#x: %w", start, err)
	}
	if err := s.syncDirectory(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.endOffset += sizeBytes
	s.segments = append(s.segments, &segment{start: start, end: s.endOffset})
	return nil
}

// addExistingFile appends the file at oldPath as a segment. If it cannot be renamed, it is removed.
func (s *segmentSet) addExistingFile(oldPath string, sizeBytes uint64) error {
	isRenamed := false
	err := s.addSegment(sizeBytes, func(path string) error {
		err := s.fs.Rename(oldPath, path)
		isRenamed = err == nil
		return err
	})
	if !isRenamed {
		return errors.Join(err, s.fs.Remove(oldPath))
	}
	return err
}

// chooseSegmentBytes grows segments with the bytes ever written, so that an idle log stays small.
func (s *segmentSet) chooseSegmentBytes(writeOffset uint64) uint64 {
	powerOfTwo := uint64(1) << bits.Len64(writeOffset/8)
	return min(max(powerOfTwo, s.limits.minSegmentBytes), s.limits.maxSegmentBytes)
}

// needsSpareSegment reports whether too few bytes are mapped after writeOffset.
func (s *segmentSet) needsSpareSegment(writeOffset uint64) bool {
	targetBytes := min(max(writeOffset, s.limits.minSegmentBytes/2), s.limits.zeroFilledBytes)
	return s.getEndOffset() < writeOffset+targetBytes
}

// addZeroFilledSegment writes a new file in full and appends it. One goroutine calls it at a time.
func (s *segmentSet) addZeroFilledSegment(writeOffset uint64) error {
	sizeBytes := s.chooseSegmentBytes(writeOffset)
	path := s.fs.PathJoin(s.directory, zeroFillName)
	file, err := s.fs.Create(path, writeCategory)
	if err != nil {
		return err
	}
	_ = file.Preallocate(0, int64(sizeBytes)) // for contiguity only; the writes report a full disk
	// Each step is synced, so that a foreground sync queues behind one step at most.
	stepBytes := s.limits.minSegmentBytes
	for offset := uint64(0); offset < sizeBytes && err == nil; offset += stepBytes {
		if _, err = file.WriteAt(zeros[:stepBytes], int64(offset)); err == nil {
			err = errors.Join(file.SyncData(), s.getFailure())
		}
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, s.fs.Remove(path))
	}
	return s.addExistingFile(path, sizeBytes)
}

// releaseBefore recycles or removes the segments that end at or before offset. No durable manifest
// may need them.
func (s *segmentSet) releaseBefore(offset, writeOffset uint64) error {
	for {
		released := s.detachFirstSegment(offset)
		if released == nil {
			return nil
		}
		path, sizeBytes := s.getPath(released.start, released.end), released.end-released.start
		err := released.closeFile()
		if s.getEndOffset()+sizeBytes <= writeOffset+s.limits.recycledBytes {
			err = errors.Join(err, s.addExistingFile(path, sizeBytes))
		} else {
			err = errors.Join(err, s.fs.Remove(path))
		}
		if err != nil {
			return fmt.Errorf("release segment %s: %w", path, err)
		}
	}
}

// detachFirstSegment unmaps the first segment if it ends at or before offset, and waits for its users.
func (s *segmentSet) detachFirstSegment(offset uint64) *segment {
	s.mutex.Lock()
	if len(s.segments) == 0 || s.segments[0].end > offset {
		s.mutex.Unlock()
		return nil
	}
	first := s.segments[0]
	s.segments = s.segments[1:]
	s.mutex.Unlock()
	first.users.Wait()
	return first
}

func (s *segmentSet) closeSegments() error {
	var err error
	for {
		detached := s.detachFirstSegment(s.getEndOffset())
		if detached == nil {
			return err
		}
		err = errors.Join(err, detached.closeFile())
	}
}
