package faultinject

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// createDirectFile returns a file with O_DIRECT, and an aligned buffer of 256 KiB.
func createDirectFile(t testing.TB, fs vfs.FS) (vfs.File, []byte) {
	file := createFile(t, fs, filepath.Join(t.TempDir(), "direct"), 0)
	t.Cleanup(func() { _ = file.Close() })
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		t.Skipf("the file system refuses O_DIRECT: %v", err)
	}
	buffer, err := unix.Mmap(-1, 0, 256<<10, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	requireNoError(t, err)
	t.Cleanup(func() { _ = unix.Munmap(buffer) })
	return file, buffer
}

func TestDirectWritesAreChargedWhenIssued(t *testing.T) {
	injector := newTestInjector(t, Config{})
	file, buffer := createDirectFile(t, injector.WrapFS(vfs.Default))
	_, err := file.Write(buffer)
	requireNoError(t, err)
	expectReservedBytes(t, &injector.diskWrites, 256<<10)
	requireNoError(t, file.Sync())
	expectReservedBytes(t, &injector.diskWrites, 256<<10)
}

func TestOnlyPageCacheMissesAreCharged(t *testing.T) {
	const fileBytes = 4 << 20
	injector := newTestInjector(t, Config{})
	file := createFile(t, injector.WrapFS(vfs.Default), filepath.Join(t.TempDir(), "file"), fileBytes)
	defer file.Close()
	var stat unix.Statfs_t
	requireNoError(t, unix.Fstatfs(int(file.Fd()), &stat))
	if !hasReadAccounting() || stat.Type != unix.EXT4_SUPER_MAGIC && stat.Type != unix.XFS_SUPER_MAGIC {
		t.Skipf("needs I/O accounting and ext4 or XFS; the file system type is %#x", stat.Type)
	}
	scanFile := func() {
		buffer := make([]byte, 32<<10)
		for offset := 0; offset < fileBytes; offset += len(buffer) {
			_, err := file.ReadAt(buffer, int64(offset))
			requireNoError(t, err)
		}
	}
	scanFile()
	expectReservedBytes(t, &injector.diskReads, 0)
	requireNoError(t, file.Sync())
	requireNoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	scanFile()
	scanFile()
	if charged := injector.diskReads.reservedBytes; charged < fileBytes*9/10 || charged > fileBytes*11/10 {
		t.Errorf("a cold and a warm scan of %d bytes were charged %d bytes", fileBytes, charged)
	}
}

// BenchmarkLogSync times a small append and sync on the reference profile, alone and beside eight
// unpaced direct writers.
func BenchmarkLogSync(b *testing.B) {
	for name, writerCount := range map[string]int{"idle": 0, "unpaced": 8} {
		b.Run(name, func(b *testing.B) {
			injector := newTestInjector(b, Config{Profile: "reference"})
			fs := injector.WrapFS(vfs.Default)
			var writers sync.WaitGroup
			var isDone atomic.Bool
			for range writerCount {
				file, buffer := createDirectFile(b, fs)
				writers.Go(func() {
					for err := error(nil); err == nil && !isDone.Load(); {
						_, err = file.WriteAt(buffer, 0)
					}
				})
			}
			log := createFile(b, fs, filepath.Join(b.TempDir(), "log"), 1<<20)
			defer log.Close()
			var latencies []time.Duration
			for b.Loop() {
				start := time.Now()
				_, err := log.WriteAt(make([]byte, 200), 0)
				requireNoError(b, errors.Join(err, log.SyncData()))
				latencies = append(latencies, time.Since(start))
			}
			isDone.Store(true)
			writers.Wait()
			reportPercentiles(b, latencies)
			b.ReportMetric(float64(injector.diskWrites.reservedBytes)/(1<<20)/b.Elapsed().Seconds(), "disk-MiB/s")
		})
	}
}

func TestFilesInMemoryAreChargedAsBehindPageCache(t *testing.T) {
	const fileBytes = 1 << 20
	directory, err := os.MkdirTemp("/dev/shm", "faultinject-")
	if err != nil {
		t.Skipf("needs tmpfs: %v", err)
	}
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "file")
	readFile := func(injector *Injector, flags int, expectedBytes int64) {
		t.Helper()
		file, err := injector.WrapFS(vfs.Default).Open(path)
		requireNoError(t, err)
		defer file.Close()
		if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, flags); err != nil {
			t.Skipf("tmpfs refuses flags %#x: %v", flags, err)
		}
		requireNoError(t, file.Prefetch(fileBytes/2, 10*fileBytes))
		_, err = io.Copy(io.Discard, file)
		requireNoError(t, err)
		expectReservedBytes(t, &injector.diskReads, expectedBytes)
	}
	writer, restarted := newTestInjector(t, Config{}), newTestInjector(t, Config{})
	requireNoError(t, createFile(t, writer.WrapFS(vfs.Default), path, fileBytes).Close())
	readFile(writer, 0, 0)
	readFile(restarted, 0, fileBytes)
	readFile(restarted, 0, fileBytes)
	readFile(restarted, unix.O_DIRECT, 2*fileBytes)
}

// BenchmarkColdRead reads 256 KiB blocks of a file in memory on the fast profile, whose limit is 2,000 MB/s.
func BenchmarkColdRead(b *testing.B) {
	const blockBytes, fileBytes = 256 << 10, 256 << 20
	directory, err := os.MkdirTemp("/dev/shm", "faultinject-")
	requireNoError(b, err)
	defer os.RemoveAll(directory)
	injector := newTestInjector(b, Config{Profile: "fast"})
	injector.pageCache = newPageCache(fileBytes / 4)
	file := createFile(b, injector.WrapFS(vfs.Default), filepath.Join(directory, "file"), fileBytes)
	requireNoError(b, file.Sync())
	defer file.Close()
	var blockCount atomic.Int64
	b.SetBytes(blockBytes)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for buffer := make([]byte, blockBytes); iterations.Next(); {
			if _, err := file.ReadAt(buffer, blockCount.Add(1)*blockBytes%fileBytes); err != nil {
				b.Error(err)
			}
		}
	})
}
