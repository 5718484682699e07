package faulttest

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/porchester-graph/bulkmover/internal/storage/raftlog"
)

// damageFunction damages the file at path, and reports whether it changed anything.
type damageFunction func(random *rand.Rand, path string) (isDamaged bool, err error)

// damageFiles damages up to three random files, or half of the staged files: most of those are applied
// and not needed again.
func (f *fault) damageFiles(subdirectory string, damage damageFunction) (hasFired bool, err error) {
	paths := slices.DeleteFunc(listFiles(filepath.Join(f.node.DataDirectory, subdirectory)),
		func(path string) bool {
			return filepath.Base(path) == "LOCK" || filepath.Base(path) == raftlog.OriginName
		})
	f.random.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	count := 1 + f.random.IntN(3)
	if subdirectory == "staging" {
		count = (len(paths) + 1) / 2
	}
	for _, path := range paths[:min(count, len(paths))] {
		isDamaged, err := damage(f.random, path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
		if isDamaged && subdirectory != "staging" {
			f.events.Printf("damaged %s", path)
		}
		hasFired = hasFired || isDamaged
	}
	return hasFired, nil
}

// listFiles skips the files that disappear meanwhile.
func listFiles(directory string) (paths []string) {
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func deleteFile(_ *rand.Rand, path string) (bool, error) {
	err := os.Remove(path)
	return err == nil, err
}

// corruptFile inverts one byte or truncates the file, before its preallocated zeros.
func corruptFile(random *rand.Rand, path string) (bool, error) {
	content, err := os.ReadFile(path)
	if content = bytes.TrimRight(content, "\x00"); err != nil || len(content) == 0 {
		return false, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return false, err
	}
	offset := random.Int64N(int64(len(content)))
	if random.IntN(4) == 0 {
		err = file.Truncate(offset)
	} else {
		_, err = file.WriteAt([]byte{^content[offset]}, offset)
	}
	return err == nil, errors.Join(err, file.Close())
}

func replaceDirectory(target, source string) error {
	if err := os.RemoveAll(target); err != nil {
		return err
	}
	return os.CopyFS(target, os.DirFS(source))
}
