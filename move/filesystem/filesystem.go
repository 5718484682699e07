// Package filesystem is the file system that staging uses. A host passes System, or a wrapper that injects faults.
package filesystem

import (
	"io"
	"io/fs"
	"os"
)

// FS has the operations of package os that staging needs.
type FS interface {
	// Create replaces any existing file, and does not truncate the target of a hard link.
	Create(name string) (File, error)
	Open(name string) (File, error)
	// OpenDir opens a directory, for Sync.
	OpenDir(name string) (File, error)
	// List returns the names in directory.
	List(directory string) ([]string, error)
	Stat(name string) (fs.FileInfo, error)
	MkdirAll(directory string, mode fs.FileMode) error
	Rename(oldName, newName string) error
	Remove(name string) error
	RemoveAll(name string) error
}

// File is an open file.
type File interface {
	io.ReadCloser
	io.WriterAt
	Sync() error
	// Preallocate reserves disk space, and does not change the file's size.
	Preallocate(offset, length int64) error
	// Fd returns an invalid descriptor for a file that is not the operating system's.
	Fd() uintptr
}

// System is the operating system's file system.
var System FS = systemFS{}

type systemFS struct{}

type systemFile struct{ *os.File }

func (systemFS) Create(name string) (File, error) {
	_ = os.Remove(name) // If an existing file remains, O_EXCL reports it.
	file, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o666)
	return systemFile{file}, err
}

func (systemFS) Open(name string) (File, error) {
	file, err := os.Open(name)
	return systemFile{file}, err
}

func (systemFS) List(directory string) ([]string, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Readdirnames(0)
}

func (s systemFS) OpenDir(name string) (File, error)   { return s.Open(name) }
func (systemFS) Stat(name string) (fs.FileInfo, error) { return os.Stat(name) }
func (systemFS) MkdirAll(directory string, mode fs.FileMode) error {
	return os.MkdirAll(directory, mode)
}
func (systemFS) Rename(oldName, newName string) error { return os.Rename(oldName, newName) }
func (systemFS) Remove(name string) error             { return os.Remove(name) }
func (systemFS) RemoveAll(name string) error          { return os.RemoveAll(name) }
