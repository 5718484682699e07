package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func FuzzDecodeRecord(f *testing.F) {
	f.Add([]byte("payload"), uint64(1), uint64(4096), uint16(3))
	f.Fuzz(func(t *testing.T, data []byte, seed, offset uint64, position uint16) {
		_, _, _ = decodeRecord(data, seed, offset) // must not panic
		encoded := append(make([]byte, headerBytes), data...)
		sealRecord(encoded, seed, offset, offset, kindMetadata, true)
		if header, payload, err := decodeRecord(encoded, seed, offset); err != nil || !bytes.Equal(payload, data) ||
			header.syncedOffset != offset {
			t.Fatalf("decoded %+v, %x, %v, expected payload %x", header, payload, err, data)
		}
		if _, _, err := decodeRecord(encoded, seed, offset+1+uint64(position)); err == nil {
			t.Fatal("record is valid at another offset")
		}
		encoded[int(position)%len(encoded)] ^= 1
		if _, _, err := decodeRecord(encoded, seed, offset); err == nil {
			t.Fatal("record is valid with a flipped bit")
		}
	})
}

// FuzzOpen gives arbitrary content valid checksums, so that the code behind the checksums runs.
// records is a sequence of a kind byte, a length byte and a payload; the rest is stored unchanged.
func FuzzOpen(f *testing.F) {
	encodedManifest, _ := encodeManifest(manifest{snapshot: newSnapshot(1, 1), metadata: []byte("x")})
	entry, _ := proto.Marshal(newEntries(2, []byte("data"))[0])
	hardState, _ := proto.Marshal(&raftpb.HardState{Term: new(uint64(3))})
	f.Add(encodedManifest, bytes.Join([][]byte{
		{byte(kindEntry), byte(len(entry))}, entry, {byte(kindHardState), byte(len(hardState))}, hardState,
	}, nil))
	f.Fuzz(func(t *testing.T, manifestData, records []byte) {
		if len(manifestData) < 8 || len(records) > 1000 {
			t.Skip("manifest has no checksum, or records exceed one segment")
		}
		manifestData = bytes.Clone(manifestData)
		binary.LittleEndian.PutUint64(manifestData, xxh3.Hash(manifestData[8:]))
		m, err := decodeManifest(manifestData)
		if err != nil {
			return
		}
		var stream []byte
		for len(records) >= 2 && int(records[1]) <= len(records)-2 {
			kind, end, start := records[0], 2+int(records[1]), len(stream)
			stream = append(append(stream, zeros[:headerBytes]...), records[2:end]...)
			sealRecord(stream[start:], m.seed, uint64(start), 0, recordKind(kind&0x7f), kind < 0x80)
			records = records[end:]
		}
		fs := vfs.NewMem()
		requireNoError(t, fs.MkdirAll(testDirectory, 0o755))
		segmentName := fmt.Sprintf(segmentNameFormat, 0, 16<<10)
		for name, data := range map[string][]byte{manifestName: manifestData, segmentName: append(stream, records...)} {
			file, err := fs.Create(fs.PathJoin(testDirectory, name), writeCategory)
			requireNoError(t, err)
			_, err = file.WriteAt(data, 0)
			requireNoError(t, errors.Join(err, file.Close()))
		}
		l, err := openWithLimits(fs, testDirectory, smallLimits)
		if errors.Is(err, ErrCorrupt) {
			return
		}
		requireNoError(t, err)
		expected := describeLog(t, l)
		requireNoError(t, l.Close())
		if actual := describeLog(t, openTestLog(t, fs)); actual != expected {
			t.Fatalf("state after reopening is %s, expected %s", actual, expected)
		}
	})
}
