package scrub

import (
	"context"
	"errors"
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
)

// obsoleteCheckDelayFactor is the delay after a check, as a multiple of its duration. A check reads the whole store.
const obsoleteCheckDelayFactor = 4

// requestObsoleteCheck does nothing while another check runs. The next failed range repair asks again.
func (s *Scrubber) requestObsoleteCheck(local storeCopy) {
	select {
	case s.obsoleteChecks <- local:
	default:
	}
}

// runObsoleteChecks is the last resort for keys that no copy can export: it checks whether the local copy has all of its
// records without its damaged blocks. If so, the next repair can fetch those keys from that copy. If not,
// it tries reconstructDamage.
func (s *Scrubber) runObsoleteChecks(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case local := <-s.obsoleteChecks:
			startedAt := time.Now()
			if err := s.checkDamageIsObsolete(ctx, local); !partition.IsEndedByRangeRepair(err) {
				_ = notify.Sleep(ctx, obsoleteCheckDelayFactor*time.Since(startedAt))
			}
		}
	}
}

func (s *Scrubber) checkDamageIsObsolete(ctx context.Context, local storeCopy) error {
	store := partition.GetUsable(local.StoreReplica)
	if store == nil {
		return nil
	}
	isObsolete, err := store.CheckDamageIsObsolete(ctx, s.newReadPacer(local))
	if err == nil && !isObsolete {
		err = s.reconstructDamage(ctx, local, store)
	}
	if isObsolete {
		local.getLogger().Info("the records match the digest without the damaged blocks")
	} else if err != nil && ctx.Err() == nil && !errors.Is(err, partition.ErrClosed) {
		local.getLogger().Error("recovering the damaged key ranges by the digest failed", "error", err)
	}
	return err
}
