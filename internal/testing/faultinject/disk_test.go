package faultinject

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func createFile(t testing.TB, fs vfs.FS, path string, sizeBytes int) vfs.File {
	t.Helper()
	requireNoError(t, fs.MkdirAll(filepath.Dir(path), 0o755))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.Write(make([]byte, sizeBytes))
	requireNoError(t, err)
	return file
}

func expectReservedBytes(t *testing.T, queue *rateQueue, expected int64) {
	t.Helper()
	if queue.reservedBytes != expected {
		t.Errorf("the queue was charged %d bytes; expected %d", queue.reservedBytes, expected)
	}
}

func TestBufferedWritesAreChargedOnceAtWriteback(t *testing.T) {
	injector := newTestInjector(t, Config{})
	file := createFile(t, injector.WrapFS(vfs.NewMem()), "/data/file", 1<<20)
	expectReservedBytes(t, &injector.diskWrites, 0)
	_, err := file.SyncTo(256 << 10)
	requireNoError(t, err)
	expectReservedBytes(t, &injector.diskWrites, 256<<10)
	requireNoError(t, errors.Join(file.SyncData(), file.Sync()))
	expectReservedBytes(t, &injector.diskWrites, 1<<20)
	_, err = file.WriteAt([]byte("x"), 10)
	requireNoError(t, errors.Join(err, file.Close()))
	expectReservedBytes(t, &injector.diskWrites, 1<<20+pageBytes)
}

func TestClearingSlowDiskEndsWaits(t *testing.T) {
	for _, faults := range []Faults{{DiskBytesPerSecond: 1}, {SyncDelay: time.Hour}} {
		injector := newTestInjector(t, Config{})
		setFaults(t, injector, faults)
		file := createFile(t, injector.WrapFS(vfs.NewMem()), "/data/file", 1)
		result := make(chan error, 1)
		go func() { result <- file.Sync() }()
		waitForStatus(t, injector, func(status Status) bool { return status.SlowedDiskOperationCount > 0 })
		if len(result) > 0 {
			t.Fatalf("Sync returned under %+v", faults)
		}
		setFaults(t, injector, Faults{})
		requireNoError(t, <-result)
	}
}

func TestDiskCapacity(t *testing.T) {
	injector, directory := newTestInjector(t, Config{}), t.TempDir()
	fs, first, link := injector.WrapFS(vfs.Default), filepath.Join(directory, "first"), filepath.Join(directory, "link")
	requireNoError(t, errors.Join(createFile(t, fs, first, 600<<10).Close(), fs.Link(first, link)))
	setFaults(t, injector, Faults{DataDirectory: directory, DiskCapacityBytes: 1 << 20})
	usage, err := fs.GetDiskUsage(directory)
	if expected := (vfs.DiskUsage{
		TotalBytes: 1 << 20, UsedBytes: 600 << 10, AvailBytes: 424 << 10,
	}); usage != expected {
		t.Errorf("usage = %+v, error %v; expected %+v", usage, err, expected)
	}

	second := createFile(t, fs, filepath.Join(directory, "second"), 400<<10)
	defer second.Close()
	growth := make([]byte, 100<<10)
	requireNoError(t, fs.Remove(first))
	_, writeErr := second.Write(growth)
	for _, err := range []error{writeErr, second.Preallocate(0, 500<<10)} {
		if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("error = %v; expected ENOSPC while a link remains", err)
		}
	}
	waitForStatus(t, injector, func(status Status) bool { return status.RejectedWriteCount == 2 })
	_, err = second.WriteAt(growth, 0) // An overwrite needs no space.
	requireNoError(t, errors.Join(err, os.Remove(link)))
	_, err = second.Write(growth)
	requireNoError(t, err)
}

func TestFailNextSyncFiresOncePerRevision(t *testing.T) {
	injector := newTestInjector(t, Config{})
	syncFile := func(path string) error { return createFile(t, injector.WrapFS(vfs.NewMem()), path, 1).SyncData() }
	for range 2 {
		setFaults(t, injector, Faults{DataDirectory: "/log/node", FailNextSync: "log"})
		requireNoError(t, errors.Join(syncFile("/log/node/staging/1/file"), syncFile("/log/node/logs")))
		if err := syncFile("/log/node/log/segment"); !errors.Is(err, syscall.EIO) {
			t.Errorf("error = %v; expected EIO", err)
		}
		requireNoError(t, syncFile("/log/node/log/segment"))
		injector.Close()
		injector = newTestInjector(t, injector.config)
		requireNoError(t, syncFile("/log/node/log/segment"))
	}
	waitForStatus(t, injector, func(status Status) bool { return status.FailedSyncCount == 2 })
}
