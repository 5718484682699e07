package move

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

type intactStore struct{ Store }

func (intactStore) IsDamaged() bool { return false }

func (intactStore) GetState() *clusterpb.StoreState { return &clusterpb.StoreState{} }

func TestReadPeriodEndsWhenCopyIsSuspect(t *testing.T) {
	for name, test := range map[string]struct {
		change        func(*StoreReplica)
		expectedCause string
	}{
		"repaired":           {func(c *StoreReplica) { c.usable.Store(&usablePeriod{store: intactStore{}}) }, "repair"},
		"damaged":            {func(c *StoreReplica) { c.usable.Load().isDamaged.Store(true) }, "repair"},
		"disputed":           {func(c *StoreReplica) { c.isDisputed.Store(true) }, "differ"},
		"ownership disputed": {func(c *StoreReplica) { c.replica.isOwnershipDisputed.Store(true) }, "differ"},
	} {
		local := &StoreReplica{replica: &Replica{}, ctx: t.Context()}
		local.usable.Store(&usablePeriod{store: intactStore{}})
		period := &ReadPeriod{local: local, period: local.usable.Load()}
		if err := period.CheckValid(); err != nil {
			t.Fatal(err)
		}
		test.change(local)
		if err := period.CheckValid(); err == nil || !strings.Contains(err.Error(), test.expectedCause) {
			t.Errorf("%s: CheckValid returned %v; expected the cause %q", name, err, test.expectedCause)
		}
	}
}
