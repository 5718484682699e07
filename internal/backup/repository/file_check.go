package repository

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/backup/location"
	"github.com/porchester-graph/bulkmover/move"
)

// maxCheckedFileCount is the number of files that a fileChecker reads at once. It holds one block of each.
const maxCheckedFileCount = 8

// iterateFiles yields the entries of ranges that have an object.
func iterateFiles(ranges []*clusterpb.BackupRange) iter.Seq[*clusterpb.BackupFile] {
	return func(yield func(*clusterpb.BackupFile) bool) {
		for _, backedUp := range ranges {
			for _, file := range backedUp.Files {
				if file.File != nil && !yield(file) {
					return
				}
			}
		}
	}
}

// fileSink takes the content of a file. *move.Buffer implements it.
type fileSink interface {
	io.Writer
	DescribeFile() *clusterpb.File
}

// checksumSink is a fileSink that discards the content.
type checksumSink struct {
	hasher    xxh3.Hasher
	sizeBytes uint64
}

func (s *checksumSink) Write(data []byte) (int, error) {
	s.sizeBytes += uint64(len(data))
	return s.hasher.Write(data)
}

func (s *checksumSink) DescribeFile() *clusterpb.File {
	checksum := s.hasher.Sum128()
	return &clusterpb.File{ChecksumHigh: checksum.Hi, ChecksumLow: checksum.Lo, Size: s.sizeBytes}
}

// readCheckedFile returns nil if the latest result of newSink has the content of file, and an ErrDamaged if the object
// is missing or differs.
func readCheckedFile(ctx context.Context, source location.Location, partition string, file *clusterpb.BackupFile, newSink func() fileSink) error {
	var sink fileSink
	name := formatFileName(partition, file)
	err := readObject(ctx, source, name, func() io.Writer {
		sink = newSink()
		return &limitedWriter{sink, MaxFileBytes}
	})
	if errors.Is(err, fs.ErrNotExist) {
		return newDamageError("file %s is missing", name)
	} else if err != nil {
		return err
	}
	actual := sink.DescribeFile()
	if err = checkFileSize(name, int64(actual.Size), file.File); err == nil && actual.FormatChecksum() != file.File.FormatChecksum() {
		return newDamageError("file %s does not match its checksum", name)
	}
	return err
}

// checkStoredFile is readCheckedFile without the content. It tells an unreadable file from a failure of the location.
func checkStoredFile(ctx context.Context, source location.Location, partition string, file *clusterpb.BackupFile) error {
	read := func() error {
		return readCheckedFile(ctx, source, partition, file, func() fileSink { return &checksumSink{} })
	}
	return repeatFailedRead(ctx, source, formatFileName(partition, file), read(), read)
}

// readFileIntoBuffer is readCheckedFile into a buffer, which the caller must release. That is nil after an error.
func readFileIntoBuffer(ctx context.Context, source location.Location, partition string, file *clusterpb.BackupFile) (content *move.Buffer, _ error) {
	if err := readCheckedFile(ctx, source, partition, file, func() fileSink {
		content.Release()
		content = &move.Buffer{}
		return content
	}); err != nil {
		content.Release()
		return nil, err
	}
	return content, nil
}

func checkFileSize(name string, sizeBytes int64, file *clusterpb.File) error {
	switch {
	case uint64(sizeBytes) < file.Size:
		return newDamageError("file %s is truncated: it has %d of %d bytes", name, sizeBytes, file.Size)
	case uint64(sizeBytes) > file.Size:
		return newDamageError("file %s has %d bytes, expected %d", name, sizeBytes, file.Size)
	}
	return nil
}

// fileSizes has the size of each file of a partition, by object name.
type fileSizes map[string]int64

func listFileSizes(ctx context.Context, target location.Location, partition string) (fileSizes, error) {
	objects, err := target.ListObjects(ctx, filesDirectory+"/"+formatPartitionKey(partition))
	sizes := make(fileSizes, len(objects))
	for _, object := range objects {
		sizes[object.Name] = object.SizeBytes
	}
	return sizes, err
}

// checkFiles returns an error unless each file of ranges exists with its size. It reads those for which s shows otherwise.
func (s fileSizes) checkFiles(ctx context.Context, source location.Location, partition string, ranges ...*clusterpb.BackupRange) error {
	for file := range iterateFiles(ranges) {
		if uint64(s[formatFileName(partition, file)]) == file.File.Size {
			continue
		}
		if err := checkStoredFile(ctx, source, partition, file); err != nil {
			return err
		}
	}
	return nil
}

// fileChecker compares the files of one partition with their checksums. It reads a file once, however many backups share it.
type fileChecker struct {
	source    location.Location
	partition string
	// results has nil or an error that IsUnusable accepts for the name of each file that has been read or written.
	results sync.Map
}

// checkRanges returns an ErrDamaged if a file of ranges is missing or differs from its description.
func (c *fileChecker) checkRanges(ctx context.Context, ranges ...*clusterpb.BackupRange) error {
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(maxCheckedFileCount)
	for file := range iterateFiles(ranges) {
		if readContext.Err() != nil {
			break
		}
		reads.Go(func() error { return c.checkFile(readContext, file) })
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

func (c *fileChecker) checkFile(ctx context.Context, file *clusterpb.BackupFile) error {
	name := formatFileName(c.partition, file)
	if result, isKnown := c.results.Load(name); isKnown {
		damage, _ := result.(error)
		return damage
	}
	err := checkStoredFile(ctx, c.source, c.partition, file)
	if err == nil || IsUnusable(err) {
		c.results.Store(name, err)
	}
	return err
}
