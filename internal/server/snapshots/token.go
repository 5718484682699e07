package snapshots

import (
	"encoding/binary"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const tokenFormat = 1

// Token is the content of a snapshot's token, which is opaque to clients. It holds no address, so that a client cannot
// make a node dial one.
type Token struct {
	Format uint8
	// NodeID is the node that holds the snapshot.
	NodeID uint64
	// RegistryID is random for each start of that node, and SnapshotID for each snapshot.
	RegistryID [8]byte
	SnapshotID snapshotID
}

type snapshotID [16]byte

func (t Token) encode() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, t) // It fails only for a type without a fixed size.
	return encoded
}

// ParseToken returns a final refusal if encoded is no token.
func ParseToken(encoded []byte) (token Token, _ error) {
	byteCount, err := binary.Decode(encoded, binary.BigEndian, &token)
	if err != nil || byteCount != len(encoded) || token.Format != tokenFormat {
		return Token{}, bulkmoverpb.NewInvalid("snapshot_token (%d bytes) is not one that OpenSnapshot returns", len(encoded))
	}
	return token, nil
}
