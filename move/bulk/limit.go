package bulk

import (
	"context"
	"sync"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// limitedStepsPerSecond is how often a download at the operator's limit advances, if its blocks can be that small.
const limitedStepsPerSecond = 20

// rateLimits holds the downloads of each store to the rate that the operator has set for its move. The zero
// value is ready to use, and it is safe for concurrent use.
type rateLimits struct {
	mutex sync.Mutex
	// stores has an entry for each store with a download in progress.
	stores map[uint64]*storeLimit
}

type storeLimit struct {
	limiter       *pacing.Limiter
	downloadCount int
}

// setRate changes the limit of a store's downloads in progress. 0 removes it.
func (r *rateLimits) setRate(storeID, bytesPerSecond uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if store := r.stores[storeID]; store != nil {
		store.limiter.SetRate(bytesPerSecond)
	}
}

// downloadLimit is one file's view of its store's limit.
type downloadLimit struct {
	limiter *pacing.Limiter
	pacer   pacing.Pacer
	// logicalBytesPerByte converts the file's bytes to those that the limit counts.
	logicalBytesPerByte float64
}

// beginDownload returns the limit for request's file, and a function to call once the download has ended.
// The limit of a move applies neither to a cutover nor to a repair.
func (r *rateLimits) beginDownload(request *clusterpb.StageFileRequest) (limit downloadLimit, end func()) {
	if request.Priority == clusterpb.Priority_PRIORITY_CUTOVER || request.Priority == clusterpb.Priority_PRIORITY_REPAIR {
		return downloadLimit{limiter: pacing.NewLimiter()}, func() {}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.stores == nil {
		r.stores = map[uint64]*storeLimit{}
	}
	store := r.stores[request.StoreId]
	if store == nil {
		store = &storeLimit{limiter: pacing.NewLimiter()}
		r.stores[request.StoreId] = store
	}
	store.downloadCount++
	store.limiter.SetRate(request.MaxBytesPerSecond)
	limit = downloadLimit{store.limiter, store.limiter.NewPacer(request), float64(max(request.LogicalBytes, 1)) / float64(request.File.GetSize())}
	return limit, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if store.downloadCount--; store.downloadCount == 0 {
			delete(r.stores, request.StoreId)
		}
	}
}

// admitBytes waits until the limit admits some of the file's next maxBytes, and returns how many.
func (l downloadLimit) admitBytes(ctx context.Context, maxBytes int) (int, error) {
	rate := float64(l.limiter.GetRate())
	if rate == 0 {
		return maxBytes, nil
	}
	byteCount := int(min(rate/limitedStepsPerSecond/l.logicalBytesPerByte+1, float64(maxBytes)))
	return byteCount, l.pacer.Wait(ctx, int(float64(byteCount)*l.logicalBytesPerByte+0.5))
}
