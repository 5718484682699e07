package move

import (
	"context"
	"errors"
	"fmt"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// Group is the host's replicated log, as one member sees it. Its methods are called concurrently. Only
// GetGroupAddress and ReadCommand are called before Replica.Run.
//
// The library is only as safe as the log, so the host has two duties that a Raft library may leave to it:
//   - A member whose log is lost, damaged or an old copy must not elect a member that lacks committed entries.
//   - Every entry that reaches Replica.Apply or ReadCommand is committed, even if a snapshot follows it. A snapshot
//     holds no records, so it does not undo what a store has applied.
type Group interface {
	// GetLeadership returns the member's view of the leader. The host calls Replica.NotifyChange after it changes.
	GetLeadership() Leadership
	// GetGroupAddress returns the newest known membership, this member included.
	GetGroupAddress() *clusterpb.GroupAddress
	// Propose appends command, which is no write, and returns what Replica.Apply has passed to its Entry.Done. It
	// fails unless this member leads. Only the library calls it: the host's own commands go through Replica.Propose.
	Propose(ctx context.Context, command *clusterpb.Command) (Result, error)
	// ConfirmLeader returns nil only if this member leads, and Replica.Apply has received every entry that was
	// committed before the call.
	ConfirmLeader(ctx context.Context) error
	// TransferLeader hands the leadership to nodeID. A mover asks for that when the leader blocks a cutover.
	TransferLeader(ctx context.Context, nodeID uint64) error
	// ReadCommand returns the command at a committed index. After an error, a repair replaces the command.
	ReadCommand(index uint64) (*clusterpb.Command, error)
	// IsCatalogCurrent reports whether Replica.Apply has reached a recent index of a live leader. Only then are the
	// stores and files deleted that the catalog does not list, so it must be false while the log is replayed.
	IsCatalogCurrent() bool
}

// Leadership is a member's view of its group's leader.
type Leadership struct {
	// NodeID is 0 if no leader is known.
	NodeID   uint64
	Term     uint64
	IsLeader bool
}

// Storage holds a member's stores. A store is one copy of one partition. It can be a database of its own, or a
// key prefix that contains its ID. The methods are called concurrently.
type Storage interface {
	// OpenStore opens store id. One that does not exist has no record, and a state with only an empty Summary.
	OpenStore(id uint64) (Store, error)
	// RemoveStore durably deletes store id, which is closed and may not exist. After a crash during the call, OpenStore
	// must find either the whole store or an empty one. pacer limits the rate of deleted bytes.
	RemoveStore(ctx context.Context, id uint64, pacer pacing.Pacer) error
	// ListStores returns the IDs of the stores that occupy space, partly removed ones included.
	ListStores() ([]uint64, error)
	// FillDiskReport sets AvailableDiskBytes and DiskLow. A move that does not fit is aborted before it starts.
	FillDiskReport(report *clusterpb.StoreReport)
	// CheckSpaceForStaging returns an error if the disk is too full to receive another file.
	CheckSpaceForStaging(priority clusterpb.Priority) error
}

// SupersedingStorage is a Storage that can keep a store while a repair copies it again in full. Each ID has at most
// one superseded store, which OpenStore and RemoveStore ignore, and ListStores includes.
//
// In any other Storage, such a repair or a split fills a store with another ID, which stays in use. Such a host must reach a
// partition's records through its Store, and not through the ID in the catalog.
type SupersedingStorage interface {
	// SupersedeStore makes store id, which is closed and may not exist, the superseded one, atomically and durably.
	SupersedeStore(id uint64) error
	// HasSupersededStore reports whether the superseded store id occupies space.
	HasSupersededStore(id uint64) (bool, error)
	// RemoveSupersededStore is RemoveStore for the superseded store id.
	RemoveSupersededStore(ctx context.Context, id uint64, pacer pacing.Pacer) error
}

// Store holds records in key order, a clusterpb.StoreState, and a change index, which lists the keys written at
// each log index in (ChangeIndexFloor, AppliedIndex]. Its implementation must be a pointer.
//
// UpdateState, ApplyWrites and ApplyTransfer are its mutations, and one runs at a time. The other methods run
// concurrently with them. A mutation edits a storemachine.CopyState, and stores it atomically with the records and
// the change index. It keeps the state's Summary equal to the records, with package digest. It need not sync: after
// a crash the store may be as it was after any earlier mutation since the last Flush, and the log is replayed.
//
// A read that meets damage must fail, with ErrDamaged or by ending the process. It never returns other bytes, an older
// value or fewer records, as an engine does that skips checksums or takes a read error for the end of a file. A
// deleted key stays deleted through compactions and garbage collection.
type Store interface {
	// GetState returns the state after the latest mutation. Nobody modifies it.
	GetState() *clusterpb.StoreState
	// UpdateState stores the state that update has edited, unless that fails. It changes no record. If update
	// raises ChangeIndexFloor, the store deletes that part of its change index.
	UpdateState(update func(state *clusterpb.StoreState) error) error
	// ApplyWrites applies all of writes or none. For each it calls storemachine.ApplyWrite and, if that tells it to,
	// applies the mutations and lists their keys in the change index.
	ApplyWrites(writes []IndexedWrite) ([]storemachine.WriteResult, error)
	// ApplyTransfer applies the parts of transfer that storemachine.PlanTransfer accepts, and sets the applied index
	// to index, which is the present one during a repair. It first adds the records of the chunks; records outside
	// the stored Coverage, as after a crash, must not count as the store's. For a change batch it calls
	// storemachine.ApplyChanges, applies the records within Coverage and, except during a repair, lists their keys
	// in the change index at index. A file is in its InlineData or else at getPath.
	ApplyTransfer(index uint64, transfer *clusterpb.Transfer, getPath PathFunc) error
	// SetRetainChanges tells later mutations whether a move needs the change index. They may trim it at any time,
	// by raising ChangeIndexFloor, but that restarts or aborts a move or repair that is behind the new floor.
	SetRetainChanges(isRetained bool)

	// Flush makes every mutation that has returned durable.
	Flush() error
	// GetDurableIndex returns an applied index that a crash cannot lose.
	GetDurableIndex() uint64

	// OpenView returns a snapshot of the records, the state and the change index.
	OpenView() (View, error)
	// SplitRange divides the start of keyRange into 1 to maxCount contiguous ranges of about targetBytes. They are
	// exported in parallel. A poor estimate costs only speed. It must return within about a second, with fewer or smaller
	// ranges if necessary: the caller repeats a call that takes over 5 s.
	SplitRange(keyRange *clusterpb.KeyRange, targetBytes uint64, maxCount int) ([]*clusterpb.KeyRange, error)
	// FillReport sets the fields of report that only the store knows. A move needs StoredBytes, ChangeIndexLimitBytes
	// and ReadBackIndex: its source deletes its copy once every destination member reports a ReadBackIndex at or
	// past the activation. That is an applied index at which the records, read from the files, matched the digest; see
	// member.ReadBack. WrittenBytesPerSecond and ChangeBacklog improve its catch-up. request may be nil.
	FillReport(request *clusterpb.WatchStoreRequest, report *clusterpb.StoreReport)
	// IsDamaged reports whether the store has found itself corrupt. It is then replaced by a copy from a peer.
	IsDamaged() bool
	// Close releases the store. Reads and views that are in progress must finish or fail.
	Close() error
}

// View is a snapshot of a store, for one goroutine. It lives for one export. Its methods charge the bytes that they
// read to pacer, and the caller releases the Buffer that they return.
type View interface {
	// GetState returns the state at the snapshot.
	GetState() *clusterpb.StoreState
	// ExportChunk completes a storemachine.NewChunk with the records from keyRange.Start on: about maxBytes at most,
	// and at least one if there is any. Without a record, the chunk has no File and the buffer is nil.
	ExportChunk(
		ctx context.Context, keyRange *clusterpb.KeyRange, maxBytes int, pacer pacing.Pacer,
	) (*clusterpb.Chunk, *Buffer, error)
	// ExportChanges returns a storemachine.BuildChangeBatch. Without a record, it has no File and the buffer is nil.
	ExportChanges(
		ctx context.Context, request *clusterpb.ExportRequest_Changes, maxBytes int, pacer pacing.Pacer,
	) (*clusterpb.ChangeBatch, *Buffer, error)
	// ComputeSummary reads every record and returns their summary, with the state's Version.
	ComputeSummary(ctx context.Context, pacer pacing.Pacer) (*clusterpb.Summary, error)
	// Close releases the snapshot.
	Close()
}

// IndexedWrite is a client write with its log index.
type IndexedWrite struct {
	Index uint64
	Write *clusterpb.Write
}

// PathFunc returns the path of a staged file, whose checksum is verified. A store may read or hard-link the file,
// and must leave it in place.
type PathFunc func(*clusterpb.File) string

// A Storage, Store or View wraps these errors to ask for a recovery. After any other error, the step is retried, so a
// mutation that returns one must leave no visible effect. If a commit can be visible although its sync has failed, end the process instead.
var (
	// ErrDamaged marks an error that was caused by corrupt or missing files, after which the store must be replaced.
	ErrDamaged = errors.New("store is damaged")
	// ErrRangeDamaged marks an error in a key range that the host restores by itself. The read is refused as retryable.
	ErrRangeDamaged = errors.New("a key range of the store is damaged")
)

// FileError reports a transfer file that is missing or damaged. The store is unchanged, and the file is fetched again.
type FileError struct {
	File *clusterpb.File
	Err  error
}

func (e *FileError) Error() string {
	return fmt.Sprintf("transfer file %s (%d bytes): %v", e.File.FormatChecksum(), e.File.GetSize(), e.Err)
}

// Unwrap returns the cause.
func (e *FileError) Unwrap() error { return e.Err }
