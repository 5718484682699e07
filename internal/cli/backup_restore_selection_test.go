package cli

import (
	"errors"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/backup/location"
	"github.com/porchester-graph/bulkmover/internal/backup/repository"
)

func TestRestoreTakesNoOtherPartitionForOneWithAnUnfinishedBackup(t *testing.T) {
	source, err := location.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	_, err = repository.NewWriter(source, "users").Finish(t.Context(), nil)
	if err := errors.Join(err, repository.NewRun(source, "packages", "").SaveCheckpoint(t.Context(), nil)); err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]string{"users": "users", "packages": "packages", "users-copy": ""} {
		if selected, err := (&invocation{ctx: t.Context()}).selectBackedUpPartition(source, name); err != nil || selected != expected {
			t.Errorf("the restore of %q selects %q, expected %q: %v", name, selected, expected, err)
		}
	}
}
