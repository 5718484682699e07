package node

import (
	"bytes"
	"context"
	"encoding/binary"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/fairshare"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
)

// A MultiGet lets waiting reads run after each multiGetStepCount keys, which take about a millisecond.
const multiGetStepCount = 128

// changeToken names the state of a range that a MultiGet has read. It is valid at every replica of the range's group. A move,
// a split and a merge change the epoch, and a new creation the store.
type changeToken struct{ StoreID, Epoch, AppliedIndex uint64 }

func (s kvServer) MultiGet(
	ctx context.Context, request *bulkmoverpb.MultiGetRequest,
) (*bulkmoverpb.MultiGetResponse, error) {
	var since changeToken
	if len(request.ChangeToken) > 0 {
		if size, err := binary.Decode(request.ChangeToken, binary.BigEndian, &since); err != nil || size != len(request.ChangeToken) {
			return nil, bulkmoverpb.NewInvalid("change_token is %d bytes; MultiGet returns %d", len(request.ChangeToken), binary.Size(since))
		}
	} else {
		s.keySampler.RecordRequest(request.Partition, len(request.Keys), func(index int) []byte { return request.Keys[index] })
	}
	return s.readChangedKeys(ctx, request, since)
}

// readChangedKeys reads the keys of request, unless none has been written after since. The zero token reads them always.
func (s kvServer) readChangedKeys(
	ctx context.Context, request *bulkmoverpb.MultiGetRequest, since changeToken,
) (*bulkmoverpb.MultiGetResponse, error) {
	response := &bulkmoverpb.MultiGetResponse{FollowerReadPercent: s.getFollowerReadPercent(request.Partition)}
	var appliedIndex uint64
	read := func(view *partition.View, yield func()) (int, error) {
		for _, key := range request.Keys {
			if err := checkKeyInBounds(request.Partition, view.GetState().Bounds, key); err != nil {
				return 0, err
			}
		}
		if appliedIndex = view.GetState().AppliedIndex; since != (changeToken{}) {
			hasChanged, err := view.MayHaveChanged(request.Keys, since.AppliedIndex, yield)
			if response.IsUnchanged = !hasChanged; err != nil || !hasChanged {
				return 0, err
			}
		}
		return s.readValues(ctx, view, request, response, yield)
	}
	owned, err := s.readOwnedStore(ctx, request, nil, fairshare.KindScan, func(store *partition.Store) (requestWork, error) {
		return s.readWithinLimits(ctx, request.Partition, store.NewView, read)
	})
	switch {
	case err != nil:
	case response.IsUnchanged && (owned.StoreID != since.StoreID || owned.Epoch != since.Epoch):
		return s.readChangedKeys(ctx, request, changeToken{}) // The token's index is from another store's history.
	case request.RequestsChangeToken:
		response.ChangeToken, err = binary.Append(nil, binary.BigEndian, changeToken{owned.StoreID, owned.Epoch, appliedIndex})
	}
	return response, err
}

// readValues fills the results of response, and returns their size.
func (s kvServer) readValues(
	ctx context.Context, view *partition.View, request *bulkmoverpb.MultiGetRequest, response *bulkmoverpb.MultiGetResponse, yield func(),
) (byteCount int, _ error) {
	for index, key := range request.Keys {
		if (index+1)%multiGetStepCount == 0 {
			yield()
		}
		s.warming.Reads.RecordGet(request.Partition, key)
		value, found, err := view.PeekValue(key)
		if err != nil {
			return 0, err
		}
		byteCount += len(key) + len(value)
		if byteCount > bulkmoverpb.MaxBatchBytes {
			return 0, bulkmoverpb.NewInvalid("the first %d records of the MultiGet are %d bytes; the limit is %d",
				len(response.Results)+1, byteCount, bulkmoverpb.MaxBatchBytes)
		}
		if err := reserveResponse(ctx, byteCount+len(response.Results)*recordOverheadBytes); err != nil {
			return 0, err
		}
		response.Results = append(response.Results, &bulkmoverpb.GetResponse{Found: found, Value: bytes.Clone(value)})
	}
	return byteCount, nil
}
