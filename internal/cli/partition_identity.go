package cli

import (
	"fmt"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/node"
)

// identifyPartition returns a function that fails if partition name has been dropped since this call. It compares the
// range of write positions that each creation gets, which needs neither the control group nor the admin role.
func (in *invocation) identifyPartition(name string) (checkSamePartition func() error, err error) {
	fetchRangeIndex := func() (uint64, error) {
		response, err := bulkmoverpb.NewKVClient(in.client).
			GetWritePosition(in.ctx, &bulkmoverpb.GetWritePositionRequest{Partition: name})
		return node.GetCreationIndex(name, response.GetWritePosition()), err
	}
	expectedIndex, err := fetchRangeIndex()
	return func() error {
		index, err := fetchRangeIndex()
		if err == nil && index != expectedIndex {
			return fmt.Errorf("partition %q was dropped and created again during the command; repeat it", name)
		}
		return err
	}, err
}
