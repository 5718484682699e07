package ownership

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// The third release accepts any name for a partition.
func TestRestoreKeepsAPartitionWhoseNameLooksLikeARangeOfAnother(t *testing.T) {
	t.Parallel()
	s, name := newScript(t), messagepb.FormatRangeName("q", []byte("m"))
	s.applyCommand(1, newCreateCommand(name, 1))
	s.applyCommand(2, newCreateCommand("q", 2))
	s.restoreGroup(1, s.groups[1].clone())
	for groupID, name := range map[uint64]string{1: name, 2: "q"} {
		if s.groups[groupID].getServedStore(name) == 0 {
			t.Errorf("group %d does not serve %q", groupID, name)
		}
	}
}
