package controlrecord

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestDecodeRefusesUnknownRecords(t *testing.T) {
	counter := &clusterpb.ControlRecord_LastId{LastId: 1}
	for expectedText, record := range map[string]*clusterpb.ControlRecord{
		"format version 2":       {FormatVersion: 2, Kind: counter},
		"unknown kind":           {FormatVersion: 1},
		"holds the value of key": {FormatVersion: 1, Kind: counter},
		"without options": {
			FormatVersion: 1, Kind: &clusterpb.ControlRecord_Move{Move: &clusterpb.MoveRecord{}},
		},
	} {
		value, err := proto.Marshal(record)
		requireNoError(t, err)
		if err := NewChanges(0).DecodeRecord([]byte("key"), value); err == nil ||
			!strings.Contains(err.Error(), expectedText) {
			t.Errorf("decoding %v returned %v; expected an error with %q", record, err, expectedText)
		}
	}
}

// FuzzDecodeRecord requires that every accepted record encodes again under its own key.
func FuzzDecodeRecord(f *testing.F) {
	seeds := NewChanges(3)
	seeds.Groups[1] = &clusterpb.GroupRecord{Id: 1}
	seeds.Entries["p"] = &clusterpb.DirectoryEntry{Name: "p", Group: 1}
	seeds.Moves[3] = &clusterpb.MoveRecord{
		Move: &bulkmoverpb.Move{Id: 3, Options: &bulkmoverpb.MoveOptions{}, Progress: &bulkmoverpb.MoveProgress{}},
	}
	mutations, err := seeds.EncodeMutations()
	requireNoError(f, err)
	for _, mutation := range mutations {
		f.Add(mutation.Key, mutation.Value)
	}
	f.Fuzz(func(t *testing.T, key, value []byte) {
		changes := NewChanges(0)
		if changes.DecodeRecord(key, value) != nil || string(key) == LoadedTermKey {
			return
		}
		mutations, err := changes.EncodeMutations()
		requireNoError(t, err)
		for _, mutation := range mutations {
			if string(mutation.Key) == string(key) {
				requireNoError(t, NewChanges(0).DecodeRecord(key, mutation.Value))
				return
			}
		}
		t.Fatalf("no mutation has key %q", key)
	})
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
