// Package salvage reads the partitions in a stopped node's data directory, for a group that has lost
// its majority permanently.
//
// It works on temporary copies, and changes no log or store of the node. It replays the whole log,
// past the commit index: a follower learns of a commit after the client does, so those entries can
// be acknowledged writes.
package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/server/replica"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/internal/storage/raftlog"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/filesystem"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/staging"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// Directory is a locked data directory whose log has been replayed into a catalog.
type Directory struct {
	// LastTerm and LastIndex identify the log's last entry. CommitIndex is the last that the node knew to be committed.
	LastTerm, LastIndex, CommitIndex uint64
	// IsLogDamaged means that the log was read only up to its first damage.
	IsLogDamaged bool

	path, temporaryDirectory string
	lock                     io.Closer
	log                      *raftlog.Log
	catalog                  *catalog.Catalog
	histories                storeHistories
	retainedCopies           []Partition
}

// Open locks the data directory at path. Its copies go into temporaryParent; "" selects the system's default.
func Open(path, temporaryParent string) (_ *Directory, err error) {
	if _, err := os.Stat(filepath.Join(path, "node.json")); err != nil {
		return nil, fmt.Errorf("%s is not a node's data directory: %w", path, err)
	}
	d := &Directory{path: path}
	if d.lock, err = vfs.Default.Lock(filepath.Join(path, "LOCK")); err != nil {
		return nil, fmt.Errorf("cannot lock data directory %s; its node is running or it is not writable: %w",
			path, err)
	}
	if d.temporaryDirectory, err = os.MkdirTemp(temporaryParent, "bulkmover-salvage-"); err == nil {
		err = d.replayLog()
	}
	if err == nil {
		d.retainedCopies, err = d.listRetainedCopies()
	}
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// Close removes the copies and unlocks the directory.
func (d *Directory) Close() (err error) {
	if d.log != nil {
		err = d.log.Close()
	}
	return errors.Join(err, os.RemoveAll(d.temporaryDirectory), d.lock.Close())
}

// copySubdirectory returns the path of the copy, which does not exist if the original does not.
func (d *Directory) copySubdirectory(elements ...string) (string, error) {
	// The parts of a split partition can each need a copy of one store.
	parent, err := os.MkdirTemp(d.temporaryDirectory, "")
	if err != nil {
		return "", err
	}
	relative := filepath.Join(elements...)
	original, copied := filepath.Join(d.path, relative), filepath.Join(parent, relative)
	if _, err := os.Stat(original); errors.Is(err, fs.ErrNotExist) {
		return copied, nil
	}
	return copied, os.CopyFS(copied, os.DirFS(original))
}

func (d *Directory) replayLog() error {
	logDirectory, err := d.copySubdirectory("log")
	if err != nil {
		return err
	}
	if d.log, err = raftlog.Open(vfs.Default, logDirectory); errors.Is(err, raftlog.ErrCorrupt) {
		d.IsLogDamaged = true
		d.log, err = raftlog.OpenDamaged(vfs.Default, logDirectory)
	}
	if err != nil {
		return err
	}
	replay, replayErr := replica.NewLogReplay(d.log)
	hardState, _, stateErr := d.log.InitialState()
	d.LastIndex, err = d.log.LastIndex()
	if err := errors.Join(replayErr, stateErr, err); err != nil {
		return err
	}
	if replay == nil {
		return fmt.Errorf("the log in %s is empty; the node has not joined its group", d.path)
	}
	d.CommitIndex, d.catalog = hardState.GetCommit(), replay.Catalog
	if d.histories, err = readStoreHistories(replay, d.LastIndex); err != nil {
		return err
	}
	d.LastTerm, err = d.log.Term(d.LastIndex)
	return err
}

// Partition is a copy of a partition that the group owns, may own, or has kept after a move.
type Partition struct {
	Name string `json:"name"`
	// InCutover means that the other group of a move may own the partition, and have later writes.
	InCutover bool `json:"in_cutover"`
	// IsRevoked marks the copy of a move that was cancelled while its source was unavailable. It lacks the
	// source's latest writes.
	IsRevoked bool `json:"revoked"`
	// KeptMoveID is the completed move that left this copy at its source, or 0. The copy lacks the writes since.
	KeptMoveID uint64 `json:"kept_move_id"`
	// IsPartlyReversed marks a kept copy to which a reverse move may have applied some of those writes.
	IsPartlyReversed bool `json:"partly_reversed"`
	// IsSuperseded marks the old copy that a full repair was replacing. It is read as it is, without the log. If a split or a
	// merge has ended its range, Name is "PARTITION@stores/DIRECTORY", or "@stores/DIRECTORY" if the catalog cannot tell.
	IsSuperseded bool `json:"superseded"`

	storeID uint64
	// retainedPath is set for the copy of an ended range.
	retainedPath string
}

// GetPartitionName returns the partition that the copy is a range of, or "" if that is unknown.
func (p Partition) GetPartitionName() string {
	if p.retainedPath != "" {
		return strings.TrimSuffix(p.Name, "@"+p.retainedPath)
	}
	return messagepb.GetPartitionName(p.Name)
}

// IsOldCopy reports whether the copy is known to lack writes, so that it must be used only on request.
func (p Partition) IsOldCopy() bool { return p.KeptMoveID != 0 || p.IsSuperseded }

func (p Partition) getRelativePath() string {
	path := filepath.Join("stores", strconv.FormatUint(p.storeID, 10))
	if p.IsSuperseded {
		path += partition.SupersededSuffix
	}
	return cmp.Or(p.retainedPath, path)
}

// ListPartitions returns the copies in order of name, the newest of each partition first. It omits one that a running
// move is copying here.
func (d *Directory) ListPartitions() []Partition {
	partitions := []Partition{}
	for _, name := range d.catalog.ListPartitions(catalog.Serving, catalog.Frozen, catalog.Incoming) {
		switch record := d.catalog.GetPartition(name); {
		case record.Incoming.GetIsRevoked():
			partitions = append(partitions, Partition{Name: name, IsRevoked: true, storeID: record.StoreId})
		case record.State != catalog.Incoming || record.Incoming.PreparedAttempt != 0:
			partitions = append(partitions,
				Partition{Name: name, InCutover: record.State != catalog.Serving, storeID: record.StoreId})
		}
	}
	for _, id := range slices.Backward(d.catalog.ListUnfinishedMoves()) {
		if move := d.catalog.GetMove(id); move.Decision == catalog.Committed && d.catalog.GetStore(move.StoreId) != nil {
			partitions = append(partitions, Partition{
				Name: move.Spec.Partition, KeptMoveID: id, IsPartlyReversed: move.HasReverseCheckpoint, storeID: move.StoreId,
			})
		}
	}
	for _, current := range partitions {
		superseded := Partition{Name: current.Name, KeptMoveID: current.KeptMoveID, IsSuperseded: true, storeID: current.storeID}
		if _, err := os.Stat(filepath.Join(d.path, superseded.getRelativePath())); !errors.Is(err, fs.ErrNotExist) {
			partitions = append(partitions, superseded)
		}
	}
	partitions = append(partitions, d.retainedCopies...)
	slices.SortStableFunc(partitions, func(a, b Partition) int { return cmp.Compare(a.Name, b.Name) })
	return partitions
}

// ReadPartition calls read with the partition as of LastIndex. It fails if the node's copy is incomplete.
// If damage keeps a command from applying, it calls read with the state before that command, and then fails. It does the
// same with a copy from another history.
// It may be called once for each partition.
func (d *Directory) ReadPartition(ctx context.Context, selected Partition, read func(*partition.View) error) error {
	engine := newEngine()
	defer engine.Close()
	var store *partition.Store
	var err, replayErr error
	if history := d.histories.getHistory(selected.storeID); selected.IsSuperseded {
		store, err = d.openCopy(engine, selected.getRelativePath())
	} else if store, err = d.openStore(engine, history); err == nil {
		replayErr = d.replayStore(ctx, history, store)
	}
	if err != nil {
		return err
	}
	defer store.Close()
	if replayErr != nil {
		replayErr = fmt.Errorf("cannot bring this node's copy of partition %q to log index %d: %w",
			selected.Name, d.LastIndex, replayErr)
		if !errors.Is(replayErr, partition.ErrRangeDamaged) && !errors.Is(replayErr, errForeignStore) {
			return replayErr
		}
	}
	if selected.IsRevoked && !keyrange.IsFull(store.GetState().Coverage) {
		return fmt.Errorf("the move of partition %q was cancelled before it had copied every key range", selected.Name)
	}
	view, err := store.NewExportView()
	if err != nil {
		return err
	}
	defer view.Close()
	return errors.Join(read(view), replayErr)
}

func newEngine() *partition.Engine {
	return partition.NewEngine(partition.EngineConfig{Logger: slog.New(slog.DiscardHandler)})
}

// applyMerge gives target the records of the source of merge.
func (d *Directory) applyMerge(ctx context.Context, target *partition.Store, merge storeCommand, sourceName string) error {
	engine := newEngine()
	defer engine.Close()
	source, err := d.openStore(engine, merge.mergeSource)
	if err != nil {
		return err
	}
	defer source.Close()
	if err := d.replayStore(ctx, merge.mergeSource, source); err != nil {
		return fmt.Errorf("the merged range %q: %w", sourceName, err)
	}
	prepared := source.NewPreparation(clusterpb.Preparation_PREPARATION_MERGE)
	defer prepared.Close()
	if err := prepared.Advance(ctx, pacing.Unlimited{}, pacing.Unlimited{}); err != nil {
		return err
	}
	return target.Merge(prepared, func(state, sourceState *clusterpb.StoreState) error {
		return storemachine.ApplyMerge(state, merge.index, sourceState)
	})
}

func (d *Directory) replayStore(ctx context.Context, history *storeHistory, store *partition.Store) error {
	if err := history.checkState(store.GetState(), d.catalog, d.LastIndex); err != nil {
		return err
	}
	areas := map[uint64]*staging.Area{}
	for _, logged := range history.commands {
		if logged.index <= store.GetState().AppliedIndex {
			continue
		}
		if err := errors.Join(d.applyCommand(ctx, store, logged, areas), ctx.Err()); err != nil {
			return fmt.Errorf("apply index %d: %w", logged.index, err)
		}
	}
	return nil
}

// applyCommand adds the copy of the staged files that logged needs to areas, by store ID.
func (d *Directory) applyCommand(ctx context.Context, store *partition.Store, logged storeCommand, areas map[uint64]*staging.Area) error {
	command, err := replica.ReadLogCommand(d.log, logged.index)
	if err != nil {
		return err
	}
	if command.GetSplitPartition() != nil || command.GetAdjustDigest() != nil {
		return store.ApplySplitCommand(logged.storeID, logged.index, command)
	}
	if merge := command.GetMergePartitions(); merge != nil {
		return d.applyMerge(ctx, store, logged, merge.UpperPartition)
	}
	if command.GetIngest() != nil && areas[logged.storeID] == nil {
		stagedDirectory, err := d.copySubdirectory("staging", strconv.FormatUint(logged.storeID, 10))
		if err != nil {
			return err
		}
		if areas[logged.storeID], err = staging.Open(filesystem.System, filepath.Dir(stagedDirectory)); err != nil {
			return err
		}
	}
	return store.ApplyCommand(logged.index, command,
		func(file *clusterpb.File) string { return areas[logged.storeID].GetPath(logged.storeID, file) })
}

func (d *Directory) openCopy(engine *partition.Engine, relativePath string) (*partition.Store, error) {
	copied, err := d.copySubdirectory(relativePath)
	if err != nil {
		return nil, err
	}
	return engine.Open(copied)
}

// openStore opens a copy of the store of history. If this node has not applied the split that made that store, it opens a
// copy of a clone or of an ancestor that still has its keys. If there is none, the store is empty.
func (d *Directory) openStore(engine *partition.Engine, history *storeHistory) (*partition.Store, error) {
	type candidate struct {
		relativePath string
		// The candidate must have an applied index above afterIndex, and precede the split at splitIndex.
		afterIndex, splitIndex uint64
	}
	childPath := Partition{storeID: history.storeID}.getRelativePath()
	candidates := []candidate{{childPath, history.reusedAfterIndex, math.MaxUint64}}
	for _, ancestor := range history.ancestors {
		ancestorPath := Partition{storeID: ancestor.StoreId}.getRelativePath()
		candidates = append(candidates, candidate{childPath + partition.CloneSuffix, 0, ancestor.SplitIndex}, candidate{ancestorPath, 0, ancestor.SplitIndex})
		childPath = ancestorPath
	}
	for _, next := range candidates {
		store, err := d.openCopy(engine, next.relativePath)
		if err != nil {
			return nil, err
		}
		if state := store.GetState(); state.AppliedIndex > next.afterIndex && state.SplitIndex < next.splitIndex {
			return store, nil
		}
		if err := store.Close(); err != nil {
			return nil, err
		}
	}
	emptyParent, err := os.MkdirTemp(d.temporaryDirectory, "")
	if err != nil {
		return nil, err
	}
	return engine.Open(filepath.Join(emptyParent, candidates[0].relativePath))
}
