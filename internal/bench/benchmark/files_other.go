//go:build !linux

package benchmark

import (
	"errors"
	"os"
)

func evictFile(string) error {
	return errors.New("evicting files from the page cache needs Linux")
}

func createDirectFile(string, int64) (*os.File, error) {
	return nil, errors.New("direct I/O needs Linux")
}

func isInMemory(string) bool { return false }
