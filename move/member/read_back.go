package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// readBackRetryInterval follows a read-back that failed without evidence of damage.
const readBackRetryInterval = 5 * time.Second

// ReadBack implements StoreReport.ReadBackIndex for one move.Store. Once a move has activated the store, it reads
// every record in the background, and compares them with the store's digest. The store calls FillReport, IsDamaged
// and Close from its own methods of those names. The exported fields are required.
type ReadBack struct {
	Store move.Store
	// PrepareFiles makes the store's next reads come from the files that a restart would use, and not from a
	// memtable or a block cache.
	PrepareFiles func() error
	// NewPacer returns the pacer of one read-back, such as that of Budget.NewReadPacer.
	NewPacer func() pacing.Pacer
	Logger   *slog.Logger

	worker sync.WaitGroup
	// mutex guards the fields below.
	mutex         sync.Mutex
	verifiedIndex uint64
	// cancel is nil unless a read-back is running.
	cancel              context.CancelFunc
	isDamaged, isClosed bool
}

// FillReport sets report.ReadBackIndex, and starts a read-back if the move in report.Partition, or the one that
// report.Store has been split off from, waits for one.
func (r *ReadBack) FillReport(report *clusterpb.StoreReport) {
	activatedIndex := max(report.Partition.GetIncoming().GetActivatedIndex(), report.Store.GetOriginMove().GetActivatedIndex())
	state := r.Store.GetState()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report.ReadBackIndex = r.verifiedIndex
	isDue := r.verifiedIndex < activatedIndex && activatedIndex <= state.AppliedIndex && hasExactDigest(state)
	if isDue && r.cancel == nil && !r.isDamaged && !r.isClosed {
		var ctx context.Context
		ctx, r.cancel = context.WithCancel(context.Background())
		r.worker.Go(func() { r.runReadBack(ctx) })
	}
}

// hasExactDigest reports whether the summary of state must match the records. After a split it is provisional for a while.
func hasExactDigest(state *clusterpb.StoreState) bool {
	return state.Repair == nil && !state.Summary.IsProvisional()
}

func (r *ReadBack) runReadBack(ctx context.Context) {
	index, err := r.verifyRecords(ctx)
	isDamaged := errors.Is(err, move.ErrDamaged)
	if err != nil && ctx.Err() == nil {
		r.Logger.Error("reading a moved partition back failed, so its source keeps its copy", "error", err)
	}
	if err != nil && !isDamaged {
		_ = notify.Sleep(ctx, readBackRetryInterval)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cancel()
	r.cancel, r.verifiedIndex, r.isDamaged = nil, index, isDamaged
}

// verifyRecords returns the applied index at which the records match the digest, or 0 and an error.
func (r *ReadBack) verifyRecords(ctx context.Context) (uint64, error) {
	if err := r.PrepareFiles(); err != nil {
		return 0, err
	}
	view, err := r.Store.OpenView()
	if err != nil {
		return 0, err
	}
	defer view.Close()
	state := view.GetState()
	if !hasExactDigest(state) {
		return 0, errors.New("a repair or a split of the store has begun")
	}
	summary, err := view.ComputeSummary(ctx, r.NewPacer())
	if err != nil {
		return 0, err
	}
	if !summary.HasSameRecords(state.Summary) {
		return 0, fmt.Errorf("%w: it has %d records with digest %s, expected %d with %s", move.ErrDamaged,
			summary.KeyCount, summary.FormatDigest(), state.Summary.KeyCount, state.Summary.FormatDigest())
	}
	return state.AppliedIndex, nil
}

// IsDamaged reports whether a read-back has found damage.
func (r *ReadBack) IsDamaged() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isDamaged
}

// Close ends a running read-back, and waits for it.
func (r *ReadBack) Close() {
	r.mutex.Lock()
	if r.isClosed = true; r.cancel != nil {
		r.cancel()
	}
	r.mutex.Unlock()
	r.worker.Wait()
}
