package replica

import (
	"encoding/binary"
	"fmt"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// An entry's data is the format version (1 byte), the proposer's term and the proposal ID (8 bytes
// each, big-endian), and the encoded Command.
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
	return proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(data, command)
}

func setEntryHeader(data []byte, header entryHeader) {
	binary.BigEndian.PutUint64(data[1:], header.term)
	binary.BigEndian.PutUint64(data[9:], header.proposalID)
}

func decodeEntry(data []byte) (entryHeader, *clusterpb.Command, error) {
	if len(data) < entryHeaderBytes {
		return entryHeader{}, nil, fmt.Errorf("log entry is %d bytes; its header alone is %d", len(data), entryHeaderBytes)
	}
	if data[0] != entryFormatVersion {
		return entryHeader{}, nil, fmt.Errorf("log entry has format version %d; this binary reads version %d", data[0], entryFormatVersion)
	}
	command := &clusterpb.Command{}
	header := entryHeader{term: binary.BigEndian.Uint64(data[1:]), proposalID: binary.BigEndian.Uint64(data[9:])}
	return header, command, proto.Unmarshal(data[entryHeaderBytes:], command)
}

// ReadCommand returns the store command at a committed index.
func (r *Replica) ReadCommand(index uint64) (*clusterpb.Command, error) {
	entries, err := r.log.Entries(index, index+1, math.MaxUint64)
	if err != nil {
		return nil, err
	}
	_, command, err := decodeEntry(entries[0].GetData())
	return command, err
}
