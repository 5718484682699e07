package benchmark

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

const (
	profileNative = "native"
	// ProfileCold is the reference profile with little memory, few disk reads and a large hot set.
	ProfileCold = "cold"

	copyBlockBytes   = 4 << 20
	copyConcurrency  = 4
	maxCopyFileBytes = 1 << 30
	replicaCount     = 3
)

// Roofline is the highest rate at which one destination replica can receive stored bytes.
type Roofline struct {
	StoredRate float64 `json:"stored_mb_per_second"`
	Method     string  `json:"method"`
	// IsShared is set if all moves share the rate; otherwise only the moves into one group do.
	IsShared bool `json:"shared_by_all_moves"`
}

// measureRoofline returns nil if the hardware's limit is unknown.
func (b *benchmark) measureRoofline(ctx context.Context) (*Roofline, error) {
	if limits := faultinject.GetLimits(b.Profile); limits.DiskBytesPerSecond > 0 {
		return &Roofline{
			StoredRate: float64(min(limits.DiskBytesPerSecond, limits.NetworkBytesPerSecond)) / 1e6,
			Method:     "disk and network limits of profile " + b.Profile,
		}, nil
	}
	if b.local == nil {
		return nil, nil
	}
	blockCount := int64(min(b.Size, maxCopyFileBytes)/copyBlockBytes + 1)
	duration, err := measureFileCopy(ctx, b.directory, blockCount)
	if err != nil {
		b.printf("No roofline: %v", err)
		return nil, ctx.Err()
	}
	megabytes := float64(blockCount*copyBlockBytes) / 1e6
	return &Roofline{
		megabytes / duration.Seconds(), fmt.Sprintf("three-way direct-I/O copy of a %.0f MB file", megabytes), true,
	}, nil
}

// measureFileCopy times reading one file and durably writing three copies, all with direct I/O.
func measureFileCopy(ctx context.Context, parentDirectory string, blockCount int64) (time.Duration, error) {
	directory, err := os.MkdirTemp(parentDirectory, "roofline-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(directory)
	var files []*os.File
	for i := range 1 + replicaCount {
		file, err := createDirectFile(filepath.Join(directory, fmt.Sprint(i)), blockCount*copyBlockBytes)
		if err != nil {
			return 0, err
		}
		defer file.Close()
		files = append(files, file)
	}
	err = writeBlocks(ctx, files[:1], blockCount, func(block []byte, _ int64) (int, error) { return rand.Read(block) })
	if err != nil {
		return 0, err
	}
	start := time.Now()
	err = writeBlocks(ctx, files[1:], blockCount, files[0].ReadAt)
	return time.Since(start), err
}

// writeBlocks writes each block that read supplies to every file, and syncs the files.
func writeBlocks(
	ctx context.Context, files []*os.File, blockCount int64, read func(block []byte, offset int64) (int, error),
) error {
	var workers errgroup.Group
	for worker := range int64(copyConcurrency) {
		workers.Go(func() error {
			block := make([]byte, copyBlockBytes) // The runtime aligns an allocation of this size to a page.
			for offset := worker * copyBlockBytes; offset < blockCount*copyBlockBytes &&
				ctx.Err() == nil; offset += copyConcurrency * copyBlockBytes {
				if _, err := read(block, offset); err != nil {
					return err
				}
				for _, file := range files {
					if _, err := file.WriteAt(block, offset); err != nil {
						return err
					}
				}
			}
			return ctx.Err()
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	for _, file := range files {
		if err := file.Sync(); err != nil {
			return err
		}
	}
	return nil
}
