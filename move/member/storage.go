package member

import (
	"errors"
	"fmt"
	"os"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
)

// Disk has the two methods of move.Storage that concern free space, for a host that keeps its stores and its staging
// directory on the file system of Directory.
type Disk struct {
	Directory string
	// ReservedBytes is the free space that moves leave to the host's other work.
	ReservedBytes uint64
}

// FillDiskReport implements move.Storage. A file system that cannot be examined counts as full.
func (d Disk) FillDiskReport(report *clusterpb.StoreReport) {
	var usage unix.Statfs_t
	if unix.Statfs(d.Directory, &usage) == nil {
		report.AvailableDiskBytes = max(usage.Bavail*uint64(usage.Bsize), d.ReservedBytes) - d.ReservedBytes
	}
	report.DiskLow = report.AvailableDiskBytes == 0
}

// CheckSpaceForStaging implements move.Storage.
func (d Disk) CheckSpaceForStaging(clusterpb.Priority) error {
	report := &clusterpb.StoreReport{}
	d.FillDiskReport(report)
	if report.DiskLow {
		return fmt.Errorf("directory %s has under %d bytes free", d.Directory, d.ReservedBytes)
	}
	return nil
}

// ReadFile returns the verified content of a transfer's file, or a *move.FileError. A nil file is empty.
func ReadFile(file *clusterpb.File, getPath move.PathFunc) (content []byte, err error) {
	if file == nil {
		return nil, nil
	}
	content = file.InlineData
	if file.NeedsStaging() {
		content, err = os.ReadFile(getPath(file))
	}
	if err == nil && xxh3.Hash128(content) != (xxh3.Uint128{Hi: file.ChecksumHigh, Lo: file.ChecksumLow}) {
		err = errors.New("the content has another checksum")
	}
	if err != nil {
		return nil, &move.FileError{File: file, Err: err}
	}
	return content, nil
}
