package salvage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
)

// listRetainedCopies returns the stores and clones that serve no range any more, and that the node keeps until it has their
// successors.
func (d *Directory) listRetainedCopies() (copies []Partition, _ error) {
	entries, err := os.ReadDir(filepath.Join(d.path, "stores"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		id, err := strconv.ParseUint(strings.TrimSuffix(strings.TrimSuffix(entry.Name(), partition.SupersededSuffix), partition.CloneSuffix), 10, 64)
		if record := d.catalog.GetStore(id); err != nil || record != nil && record.MergeSource == nil {
			continue
		}
		hasSuccessor, partitionName := false, ""
		for successor := range d.catalog.IterateSuccessors(id) {
			if hasSuccessor = true; successor.IsCertain {
				partitionName = messagepb.GetPartitionName(d.catalog.GetStore(successor.StoreID).Partition)
			}
		}
		if path := filepath.Join("stores", entry.Name()); hasSuccessor {
			copies = append(copies, Partition{Name: partitionName + "@" + path, IsSuperseded: true, storeID: id, retainedPath: path})
		}
	}
	return copies, err
}
