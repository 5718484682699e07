package node

import (
	"bytes"
	"cmp"
	"context"
	"runtime"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/multiplex"
	"github.com/porchester-graph/bulkmover/internal/server/fairshare"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// kvServer implements the data API. The router has validated each request.
type kvServer struct {
	bulkmoverpb.UnsafeKVServer
	*node
}

// requestWork is what one request has used.
type requestWork struct {
	byteCount int
	// slotTime is how long a read ran or waited for the disk.
	slotTime time.Duration
}

// recordRequest counts a request that has ended with err. A failure counts for pacing if load can cause it. A partition
// that is held to its share does not count for pacing: its latency says nothing about the harm of a move.
func (s kvServer) recordRequest(
	ctx context.Context, name string, kind fairshare.Kind, startedAt time.Time, work requestWork, err error,
) {
	signal := pacing.ReadLatency
	if kind == fairshare.KindWrite {
		signal = pacing.WriteLatency
	}
	var isLimited bool
	if err == nil {
		now := time.Now()
		s.load.record(name, signal, now.Sub(startedAt), work.byteCount)
		isLimited = s.shares.RecordSuccess(now, name, kind, now.Sub(startedAt), work.slotTime)
	} else if isRefused := bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_OVERLOADED; isRefused ||
		status.Code(err) == codes.DeadlineExceeded {
		isLimited = s.shares.RecordFailure(name, isRefused)
	} else {
		return
	}
	if !isLimited {
		s.budget.RecordRemoteRequest(signal, startedAt, multiplex.GetRoundTrip(ctx), err != nil)
	}
}

// readStore is a linearizable read. It refuses key, unless that is nil, if it is outside the range's bounds.
func (s kvServer) readStore(
	ctx context.Context, request readRequest, key []byte, kind fairshare.Kind, read func(*partition.Store) (requestWork, error),
) error {
	_, err := s.readOwnedStore(ctx, request, key, kind, read)
	return err
}

// readOwnedStore is readStore, and returns the ownership that held throughout.
func (s kvServer) readOwnedStore(
	ctx context.Context, request readRequest, key []byte, kind fairshare.Kind, read func(*partition.Store) (requestWork, error),
) (catalog.Ownership, error) {
	name, start, work := request.GetPartition(), getReadStart(ctx), requestWork{}
	owned, err := s.replica.ReadOwned(ctx, name, start.readIndex, request.GetAllowsFollower(), func(store *partition.Store) (err error) {
		work, err = read(store)
		return err
	})
	if err == nil && key != nil {
		err = checkKeyInBounds(name, owned.Bounds, key)
	}
	s.recordRequest(ctx, name, kind, start.startedAt, work, err)
	return owned, err
}

// viewReader returns the number of bytes that it found in view. A long one calls yield periodically.
type viewReader func(view *partition.View, yield func()) (int, error)

func (s kvServer) readView(ctx context.Context, request readRequest, read viewReader) error {
	return s.readStore(ctx, request, nil, fairshare.KindScan, func(store *partition.Store) (requestWork, error) {
		return s.readWithinLimits(ctx, request.GetPartition(), store.NewView, read)
	})
}

// readWithinLimits opens a view of partition name and reads it, once the node has the memory and a core for that.
func (s kvServer) readWithinLimits(
	ctx context.Context, name string, newView func() (*partition.View, error), read viewReader,
) (work requestWork, _ error) {
	// A view holds a block of each level, whose size is not known in advance.
	viewSlot, err := acquireSlot(ctx, s.viewSlots, name)
	if err != nil {
		return work, err
	}
	defer viewSlot.Release()
	slot, err := s.acquireReadSlot(ctx, name)
	if err != nil {
		return work, err
	}
	defer func() { work.slotTime = slot.Release() }()
	view, err := newView()
	if err != nil {
		return work, err
	}
	defer view.Close()
	work.byteCount, err = read(view, slot.Yield)
	return work, err
}

func (s kvServer) Get(ctx context.Context, request *bulkmoverpb.GetRequest) (*bulkmoverpb.GetResponse, error) {
	response := &bulkmoverpb.GetResponse{}
	return response, s.readValue(ctx, request, response, func(value []byte) { response.Value = bytes.Clone(value) })
}

// getEncodedValue is Get for a multiplexed call.
func (s kvServer) getEncodedValue(ctx context.Context, request *bulkmoverpb.GetRequest) (*multiplex.EncodedGetResponse, error) {
	response := &multiplex.EncodedGetResponse{}
	return response, s.readValue(ctx, request, &response.GetResponse, response.SetValue)
}

// readValue sets the fields of response except the value, which it passes to setValue.
func (s kvServer) readValue(
	ctx context.Context, request *bulkmoverpb.GetRequest, response *bulkmoverpb.GetResponse, setValue func(value []byte),
) error {
	response.FollowerReadPercent = s.getFollowerReadPercent(request.Partition)
	s.keySampler.RecordKey(request.Partition, request.Key)
	return s.readStore(ctx, request, request.Key, fairshare.KindGet, func(store *partition.Store) (requestWork, error) {
		slot, err := s.acquireReadSlot(ctx, request.Partition)
		if err != nil {
			return requestWork{}, err
		}
		s.warming.Reads.RecordGet(request.Partition, request.Key)
		var refusal error
		byteCount := len(request.Key)
		err = store.VisitValue(request.Key, func(value []byte) {
			if refusal = reserveResponse(ctx, len(value)); refusal == nil {
				setValue(value)
				response.Found, byteCount = true, byteCount+len(value)
			}
		})
		return requestWork{byteCount, slot.Release()}, cmp.Or(err, refusal)
	})
}

func (s kvServer) Scan(ctx context.Context, request *bulkmoverpb.ScanRequest) (*bulkmoverpb.ScanResponse, error) {
	response := &bulkmoverpb.ScanResponse{}
	return response, s.scanPage(ctx, request, response, func(view *partition.View, yield func()) (int, error) {
		return readPage(ctx, view, request, response, yield, isScanToEnd(request))
	})
}

// scanEncodedPage is Scan for a multiplexed call.
func (s kvServer) scanEncodedPage(ctx context.Context, request *bulkmoverpb.ScanRequest) (multiplex.ScanPage, error) {
	page := multiplex.NewScanPage(&bulkmoverpb.ScanResponse{})
	return page, s.scanPage(ctx, request, page.ScanResponse, func(view *partition.View, yield func()) (int, error) {
		return visitPage(ctx, view, request, page.ScanResponse, yield, page.AddRecord)
	})
}

func (s kvServer) scanPage(ctx context.Context, request *bulkmoverpb.ScanRequest, response *bulkmoverpb.ScanResponse, read viewReader) error {
	response.FollowerReadPercent = s.getFollowerReadPercent(request.Partition)
	return s.readView(ctx, request, func(view *partition.View, yield func()) (int, error) {
		byteCount, err := read(view, yield)
		startKey, _ := getScanBounds(request)
		s.keySampler.RecordKey(request.Partition, startKey)
		s.warming.Reads.RecordScan(request.Partition, startKey, byteCount)
		return byteCount, err
	})
}

// applyInRange applies write, whose ID is one of the addressed range's result table.
func (s kvServer) applyInRange(ctx context.Context, write *clusterpb.Write) (partition.WriteResult, error) {
	startedAt, byteCount := time.Now(), 0
	for _, mutation := range write.Mutations {
		byteCount += len(mutation.Key) + len(mutation.Value)
	}
	s.keySampler.RecordRequest(write.Partition, len(write.Mutations), func(index int) []byte { return write.Mutations[index].Key })
	result, err := s.replica.Write(ctx, write, 0)
	s.recordRequest(ctx, write.Partition, fairshare.KindWrite, startedAt, requestWork{byteCount: byteCount}, err)
	if err == nil || !needsResultLookup(write, bulkmoverpb.GetRefusal(err)) {
		return result, err
	}
	lookup := &clusterpb.Write{Partition: write.Partition, Id: write.Id, IsResultLookup: true}
	if bulkmoverpb.GetRefusal(err).CrossesPrefixes && s.replica.GetClusterVersion() >= clusterpb.ClusterVersion6 {
		// A delayed attempt could apply after a change of the prefix, unless the refusal becomes the ID's result.
		lookup.IsResultLookup, lookup.Redirect = false, cancelledRedirect
	}
	earlier, lookupError := s.replica.Write(ctx, lookup, 0)
	switch {
	case lookupError == nil && earlier.GetRedirect() == cancelledRedirect:
		return partition.WriteResult{}, newCancelledError(status.Convert(err).Message())
	case lookupError != nil || lookup.IsResultLookup && !earlier.Applied && earlier.GetRedirect() == 0:
		return partition.WriteResult{}, cmp.Or(lookupError, err)
	}
	return earlier, nil
}

func (s kvServer) applyMutations(ctx context.Context, write *clusterpb.Write) (*bulkmoverpb.WriteResponse, error) {
	result, err := s.applyWrite(ctx, write)
	return &bulkmoverpb.WriteResponse{Version: result.Version, WritePosition: result.Position, Bounds: result.Bounds}, err
}

func (s kvServer) Put(ctx context.Context, request *bulkmoverpb.PutRequest) (*bulkmoverpb.WriteResponse, error) {
	mutations := []*bulkmoverpb.Mutation{{Key: request.Key, Value: request.Value}}
	return s.applyMutations(ctx,
		&clusterpb.Write{Partition: request.Partition, Mutations: mutations, Id: request.WriteId})
}

func (s kvServer) Delete(ctx context.Context, request *bulkmoverpb.DeleteRequest) (*bulkmoverpb.WriteResponse, error) {
	mutations := []*bulkmoverpb.Mutation{{Key: request.Key, Delete: true}}
	return s.applyMutations(ctx,
		&clusterpb.Write{Partition: request.Partition, Mutations: mutations, Id: request.WriteId})
}

func (s kvServer) Batch(ctx context.Context, request *bulkmoverpb.BatchRequest) (*bulkmoverpb.WriteResponse, error) {
	if isRefusalFence(request.Fence) {
		return nil, bulkmoverpb.NewInvalid("the batch carries the current_fence of a refusal, which another writer owns; " +
			"call AdvanceFence, or upgrade the client")
	}
	response, err := s.applyMutations(ctx, &clusterpb.Write{
		Partition: request.Partition, Mutations: request.Mutations, Fence: request.Fence, Id: request.WriteId,
		AllowsAnyPrefixes: request.AllowsAnyPrefixes,
	})
	response.SuggestedBatchBytes = s.suggestBatchBytes(request.Partition)
	return response, markRefusalFence(request.Partition, err)
}

func (s kvServer) GetWritePosition(
	ctx context.Context, request *bulkmoverpb.GetWritePositionRequest,
) (*bulkmoverpb.GetWritePositionResponse, error) {
	table, err := s.readTableEnd(ctx, request.Partition)
	return &bulkmoverpb.GetWritePositionResponse{WritePosition: s.getClientPosition(request.Partition, table.Position), Bounds: table.Bounds}, err
}

func (s kvServer) CompareAndSwap(
	ctx context.Context, request *bulkmoverpb.CompareAndSwapRequest,
) (*bulkmoverpb.CompareAndSwapResponse, error) {
	result, err := s.applyWrite(ctx, &clusterpb.Write{
		Partition: request.Partition,
		Id:        request.WriteId,
		Mutations: []*bulkmoverpb.Mutation{{Key: request.Key, Value: request.Value}},
		Condition: &clusterpb.Write_Condition{
			Key: request.Key, ExpectedValue: request.ExpectedValue, ExpectedAbsent: request.ExpectedAbsent,
		},
	})
	return &bulkmoverpb.CompareAndSwapResponse{
		Swapped: result.Applied, Version: result.Version, WritePosition: result.Position, Bounds: result.Bounds,
	}, err
}

// countReadSlots returns how many reads may run at once. It leaves a quarter of the cores to Raft, the mover and the
// network.
func countReadSlots() int { return max(min(runtime.NumCPU(), runtime.GOMAXPROCS(0))*3/4, 2) }
