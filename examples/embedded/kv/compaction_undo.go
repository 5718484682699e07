package kv

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/dgraph-io/badger/v4"
	"github.com/dgraph-io/badger/v4/pb"
	"github.com/dgraph-io/badger/v4/table"
	"github.com/dgraph-io/badger/v4/y"
	"google.golang.org/protobuf/proto"
)

// undoFileName holds a copy of the manifest from before a compaction's commit until that compaction is verified. The
// input tables are deleted only afterwards, so a start that finds the file can undo the commit.
const undoFileName = "UNDO-MANIFEST"

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func writeUndoFile(directory string) error {
	path := filepath.Join(directory, undoFileName)
	content, err := os.ReadFile(filepath.Join(directory, badger.ManifestFilename))
	if err == nil {
		err = os.WriteFile(path+".tmp", content, 0o600)
	}
	if err == nil {
		err = syncPath(path + ".tmp")
	}
	if err != nil {
		return err
	}
	return errors.Join(os.Rename(path+".tmp", path), syncPath(directory))
}

func removeUndoFile(directory string) error {
	return errors.Join(os.Remove(filepath.Join(directory, undoFileName)), syncPath(directory))
}

// readManifest returns the tables in the manifest fileName, and the end of its last complete record.
func readManifest(settings badger.Options, fileName string) (map[uint64]badger.TableManifest, int64, error) {
	file, err := os.Open(filepath.Join(settings.Dir, fileName))
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	manifest, endOffset, err := badger.ReplayManifestFile(file, settings.ExternalMagicVersion, settings)
	return manifest.Tables, endOffset, err
}

// undoUnverifiedCompaction precedes badger.Open, which deletes the tables that the manifest does not list.
func undoUnverifiedCompaction(settings badger.Options) error {
	earlier, _, err := readManifest(settings, undoFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	current, endOffset, currentError := readManifest(settings, badger.ManifestFilename)
	if err := errors.Join(err, currentError); err != nil {
		return err
	}
	if changes := listUndoChanges(settings.Dir, earlier, current); len(changes) > 0 {
		if err := appendToManifest(settings.Dir, endOffset, changes); err != nil {
			return err
		}
	}
	return removeUndoFile(settings.Dir)
}

// listUndoChanges returns the changes that restore the tables in earlier. It returns none if one has been deleted, as in
// a copy that was made of a running node's directory.
func listUndoChanges(directory string, earlier, current map[uint64]badger.TableManifest) (changes []*pb.ManifestChange) {
	for id, added := range current {
		// A new table of level 0 can be a flushed memtable. If it is an output, it only repeats entries of the inputs.
		if _, isEarlier := earlier[id]; !isEarlier && added.Level > 0 {
			changes = append(changes, &pb.ManifestChange{Id: id, Op: pb.ManifestChange_DELETE})
		}
	}
	for id, input := range earlier {
		if _, isCurrent := current[id]; isCurrent {
			continue
		}
		if _, err := os.Stat(table.NewFilename(id, directory)); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		changes = append(changes, &pb.ManifestChange{
			Id: id, Op: pb.ManifestChange_CREATE, Level: uint32(input.Level), KeyId: input.KeyID, Compression: uint32(input.Compression),
		})
	}
	return changes
}

// appendToManifest writes one record, which is its length, its checksum and changes, at endOffset.
func appendToManifest(directory string, endOffset int64, changes []*pb.ManifestChange) error {
	encoded, err := proto.Marshal(&pb.ManifestChangeSet{Changes: changes})
	if err != nil {
		return err
	}
	header := binary.BigEndian.AppendUint32(nil, uint32(len(encoded)))
	header = binary.BigEndian.AppendUint32(header, crc32.Checksum(encoded, y.CastagnoliCrcTable))
	file, err := os.OpenFile(filepath.Join(directory, badger.ManifestFilename), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	if err = file.Truncate(endOffset); err == nil {
		_, err = file.Write(append(header, encoded...))
	}
	return errors.Join(err, file.Sync(), file.Close())
}
