package cli

import (
	"fmt"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/node"
)

const identityRetryInterval = 100 * time.Millisecond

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
		// The request uses the partition's share of writes. Other clients' writes must not fail a command that has finished.
		for bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_OVERLOADED && notify.Sleep(in.ctx, identityRetryInterval) == nil {
			index, err = fetchRangeIndex()
		}
		if err == nil && index != expectedIndex {
			return fmt.Errorf("partition %q was dropped and created again during the command; repeat it", name)
		}
		return err
	}, err
}
