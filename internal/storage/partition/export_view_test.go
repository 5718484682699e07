package partition

import (
	"testing"
)

func TestExportViewIgnoresLaterWritesAndCompactions(t *testing.T) {
	source := newSource(t)
	source.write(newPut("changed", []byte("old")), newPut("deleted", []byte("old")))
	view, err := source.NewExportView()
	requireNoError(t, err)
	defer view.Close()
	source.write(newPut("changed", []byte("new")), newDelete("deleted"), newPut("added", []byte("new")))
	source.compactAll()
	for key, expected := range map[string]string{"changed": "old", "deleted": "old", "added": ""} {
		if value, found, err := view.Get([]byte(key)); err != nil || string(value) != expected ||
			found != (expected != "") {
			t.Errorf("key %q has value %q (found: %t, error: %v), expected %q", key, value, found, err, expected)
		}
	}
}
