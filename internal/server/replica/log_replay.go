package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/raftlog"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// LogReplay applies a log to a private catalog, which gets the state that the running replica's has at the same index.
type LogReplay struct {
	Catalog *catalog.Catalog
	// Index is that of the last applied entry.
	Index uint64

	log *raftlog.Log
}

// NewLogReplay returns a replay at the snapshot of log, or nil if log has none.
func NewLogReplay(log *raftlog.Log) (*LogReplay, error) {
	snapshot, err := log.Snapshot()
	index := snapshot.GetMetadata().GetIndex()
	if err != nil || index == 0 {
		return nil, err
	}
	decoded, err := catalog.Decode(snapshot.GetData())
	if err != nil {
		return nil, err
	}
	return &LogReplay{Catalog: decoded, Index: index, log: log}, nil
}

// ApplyThrough applies the entries up to lastIndex. onAccepted, unless it is nil, follows each command that the catalog accepts.
func (r *LogReplay) ApplyThrough(lastIndex uint64, onAccepted func(*clusterpb.Command, catalog.Effect)) error {
	for r.Index < lastIndex {
		entries, err := r.log.Entries(r.Index+1, lastIndex+1, maxCommittedBytes)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			command, err := decodeAppliedCommand(entry)
			if err != nil {
				return err
			}
			// The catalog refuses a command whose max_term has passed, so it needs the term of every entry.
			r.Index++
			if r.Catalog.RecordTerm(r.Index, entry.GetTerm()); command == nil {
				continue
			}
			// An error is the refusal of the command, which then has no effect.
			if effect, err := r.Catalog.Apply(r.Index, command); err == nil && onAccepted != nil {
				onAccepted(command, effect)
			}
		}
	}
	return nil
}

// decodeAppliedCommand returns nil if the catalog ignores entry: it has no command, or was proposed in another term.
func decodeAppliedCommand(entry *raftpb.Entry) (*clusterpb.Command, error) {
	header, command, _, err := decodeRaftEntry(entry)
	if header.term != entry.GetTerm() {
		command = nil
	}
	return command, err
}
