package partition

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

func FuzzDecodeChangeRecord(f *testing.F) {
	record, _ := encodeChangeRecord(nil, 0, generateMutations(newRandom(1)))
	f.Add(encodeChangeKey(1), record)
	f.Add(encodeChangeKey(1), bytes.Repeat([]byte{0xff}, 30))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		record, err := decodeChangeRecord(key, value)
		if err == nil {
			err = record.visitKeys(func(key []byte, valueBytes int) {
				if len(key) > len(value) || valueBytes < 0 {
					t.Errorf("record %x lists a key of %d bytes with a value of %d bytes", value, len(key), valueBytes)
				}
			})
		}
		if err != nil {
			requireError(t, err, ErrDamaged)
		}
	})
}

func FuzzChangeRecordRoundTrip(f *testing.F) {
	f.Add([]byte("first"), []byte{}, uint16(300))
	f.Fuzz(func(t *testing.T, firstKey, secondKey []byte, valueBytes uint16) {
		encoded, _ := encodeChangeRecord(nil, 0,
			[]*bulkmoverpb.Mutation{{Key: firstKey, Value: make([]byte, valueBytes)}, {Key: secondKey}})
		record, err := decodeChangeRecord(encodeChangeKey(1), encoded)
		requireNoError(t, err)
		var decoded []any
		requireNoError(t, record.visitKeys(func(key []byte, valueBytes int) {
			decoded = append(decoded, string(key), valueBytes)
		}))
		if expected := []any{string(firstKey), int(valueBytes), string(secondKey), 0}; !slices.Equal(decoded,
			expected) {
			t.Errorf("decoded %v, expected %v", decoded, expected)
		}
	})
}

// FuzzReadChanges gives each input a valid file checksum, so that it reaches the table decoder.
func FuzzReadChanges(f *testing.F) {
	source := newSource(f)
	source.write(newPut("a", []byte("value")), newDelete("b"))
	f.Add(source.exportChanges(1, 0, 1<<20).transfer.Changes.File.InlineData)
	f.Fuzz(func(t *testing.T, content []byte) {
		checksum := xxh3.Hash128(content)
		file := &clusterpb.File{
			ChecksumHigh: checksum.Hi, ChecksumLow: checksum.Lo, Size: uint64(len(content)), InlineData: content,
		}
		_, err := source.readFileContent(file, keyrange.NewFull(), getStagedPath)
		if _, isFileError := errors.AsType[*move.FileError](err); err != nil && !isFileError {
			t.Errorf("error %v is not a move.FileError", err)
		}
	})
}

func FuzzReadState(f *testing.F) {
	store := newSource(f)
	encoded, err := proto.Marshal(store.GetState())
	requireNoError(f, err)
	f.Add(encoded)
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		store := openTestStore(t, vfs.NewMem())
		requireNoError(t, store.database.Set(stateKey, encoded, pebble.NoSync))
		if store.loadState() == nil && storemachine.CopyState(store.GetState()).FormatVersion != formatVersion {
			t.Errorf("state %v was accepted", store.GetState())
		}
	})
}
