package replica

import (
	"encoding/binary"
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/raftlog"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// An entry's data is the format version (1 byte), the proposer's term and the proposal ID (8 bytes
// each, big-endian), and the encoded Command. The format version of a command that the previous release does not
// know is its cluster version, so that such a release stops instead of skipping or misreading it.
const (
	entryFormatVersion = 1
	entryHeaderBytes   = 17
)

// entryHeader identifies a proposal.
type entryHeader struct {
	// term is the term in which the proposal was made. An entry of any other term is ignored, so a
	// proposal that has not applied when a later term's entry applies never will.
	term       uint64
	proposalID uint64
}

// encodeEntry returns the data for command, with a header that setEntryHeader completes.
func encodeEntry(command *clusterpb.Command) ([]byte, error) {
	data := make([]byte, entryHeaderBytes, entryHeaderBytes+proto.Size(command))
	data[0] = entryFormatVersion
	if version := catalog.GetIntroducingVersion(command); version > clusterpb.MinClusterVersion {
		data[0] = byte(version)
	}
	return proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(data, command)
}

func setEntryHeader(data []byte, header entryHeader) {
	binary.BigEndian.PutUint64(data[1:], header.term)
	binary.BigEndian.PutUint64(data[9:], header.proposalID)
}

func decodeEntryHeader(data []byte) entryHeader {
	return entryHeader{term: binary.BigEndian.Uint64(data[1:]), proposalID: binary.BigEndian.Uint64(data[9:])}
}

func decodeEntry(data []byte) (entryHeader, *clusterpb.Command, error) {
	if len(data) < entryHeaderBytes {
		return entryHeader{}, nil, fmt.Errorf("log entry is %d bytes; its header alone is %d",
			len(data), entryHeaderBytes)
	}
	if version := uint32(data[0]); version != entryFormatVersion && !clusterpb.IsGatedVersion(version) {
		return entryHeader{}, nil, fmt.Errorf("log entry has format version %d; this binary supports cluster version %d at most",
			version, clusterpb.MaxClusterVersion)
	}
	command := &clusterpb.Command{}
	header := decodeEntryHeader(data)
	if err := proto.Unmarshal(data[entryHeaderBytes:], command); err != nil {
		return header, command, err
	}
	return header, command, catalog.CheckKnownCommand(command)
}

// decodeRaftEntry returns a zero header for an entry without a command, and a nil change for a normal entry.
func decodeRaftEntry(
	entry *raftpb.Entry,
) (header entryHeader, command *clusterpb.Command, change *raftpb.ConfChangeV2, err error) {
	data := entry.GetData()
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		change = &raftpb.ConfChangeV2{}
		err = proto.Unmarshal(data, change)
		data = change.GetContext()
	}
	if err == nil && len(data) > 0 {
		header, command, err = decodeEntry(data)
	}
	return header, command, change, err
}

// ReadLogCommand returns the command that the catalog applies at index of log, or nil if it ignores that entry.
func ReadLogCommand(log *raftlog.Log, index uint64) (*clusterpb.Command, error) {
	entries, err := log.Entries(index, index+1, math.MaxUint64)
	if err != nil {
		return nil, err
	}
	return decodeAppliedCommand(entries[0])
}

// ReadCommand returns the store command at a committed index.
func (r *Replica) ReadCommand(index uint64) (*clusterpb.Command, error) {
	return ReadLogCommand(r.log, index)
}
