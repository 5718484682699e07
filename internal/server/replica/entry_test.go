package replica

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func FuzzDecodeEntry(f *testing.F) {
	valid, err := encodeEntry(&clusterpb.Command{
		Kind: &clusterpb.Command_Write{Write: &clusterpb.Write{Partition: "users"}},
	})
	if err != nil {
		f.Fatal(err)
	}
	setEntryHeader(valid, entryHeader{term: 3, proposalID: 1 << 63})
	for _, seed := range [][]byte{
		valid, valid[:entryHeaderBytes-1], valid[:len(valid)-1],
		append([]byte{entryFormatVersion + 1}, valid[1:]...), nil,
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		header, command, err := decodeEntry(data)
		if err != nil {
			return
		}
		if data[0] != entryFormatVersion {
			t.Fatalf("format version %d is accepted", data[0])
		}
		encoded, err := encodeEntry(command)
		if err != nil {
			t.Fatal(err)
		}
		setEntryHeader(encoded, header)
		decodedHeader, decoded, err := decodeEntry(encoded)
		if err != nil || decodedHeader != header || !proto.Equal(decoded, command) {
			t.Fatalf("the round trip gives %v, %v and error %v; expected %v, %v",
				decodedHeader, decoded, err, header, command)
		}
	})
}
