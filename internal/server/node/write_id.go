package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// Only the range that has issued a write ID's position gives that ID a result. For a write in another range, the result is a
// redirect to an ID of that range, under which the write then applies. Each ID has one result, so the IDs of a write form
// one chain, and all attempts end at its one outcome. See journal/bug-write-id-in-two-ranges.md.
const (
	// maxRedirectCount bounds the redirects that one attempt follows.
	maxRedirectCount = 64
	// A first attempt waits firstRedirectTimeout for another range. It is then refused with a position of its own range.
	firstRedirectTimeout = time.Second

	cancelledMessage = "an earlier attempt with this write_id was refused, because its keys had different atomic prefixes"
)

// applyWrite applies write at most once. The Position of its result is a write_position.
func (s kvServer) applyWrite(ctx context.Context, write *clusterpb.Write) (result partition.WriteResult, err error) {
	if write.Id == nil {
		result, err = s.applyInRange(ctx, write)
	} else {
		result, err = s.followWriteID(ctx, write)
	}
	result.Position = s.getClientPosition(write.Partition, result.Position)
	return result, err
}

func (s kvServer) followWriteID(ctx context.Context, write *clusterpb.Write) (partition.WriteResult, error) {
	name, id := write.Partition, write.Id
	if id.IsFirstAttempt && !isScoped(id.Position) && s.activeVersion.Get() >= clusterpb.ClusterVersion6 {
		return partition.WriteResult{}, s.newStaleWriteIDError(ctx, name, id) // Every range would accept that position.
	}
	for range maxRedirectCount {
		write.Id = convertToTableID(name, id)
		result, err := s.applyInRange(ctx, write)
		var position uint64
		switch redirect := result.GetRedirect(); {
		case err == nil && redirect == cancelledRedirect:
			return result, newCancelledError(cancelledMessage)
		case err == nil && redirect != 0:
			position = decodeRedirect(id.Position, redirect)
		case isStaleWriteID(err) && isScoped(id.Position):
			if result, position, err = s.redirectWriteID(ctx, name, id); position == 0 {
				return result, err
			}
		default:
			return result, err
		}
		id, write = newRedirectedID(id, position), proto.CloneOf(write) // The log can still refer to write.
	}
	return partition.WriteResult{}, bulkmoverpb.NewUnavailable("the attempts of the write ID have changed their range %d times", maxRedirectCount)
}

// newCancelledError returns the refusal of a write whose ID has the result cancelledRedirect.
func newCancelledError(message string) error {
	return bulkmoverpb.ConvertToStatus(&messagepb.RefusalError{
		Refusal: &bulkmoverpb.Refusal{Reason: bulkmoverpb.Refusal_REASON_INVALID, CrossesPrefixes: true, IsWriteIdCancelled: true},
		Message: message,
	})
}

func isStaleWriteID(err error) bool {
	return err != nil && (status.Code(err) == codes.OutOfRange || bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_STALE_WRITE_ID)
}

// newStaleWriteIDError returns the error for id with the present scoped position of the range with name.
func (s kvServer) newStaleWriteIDError(ctx context.Context, name string, id *bulkmoverpb.WriteID) error {
	table, err := s.readTableEnd(ctx, name)
	return cmp.Or(err, bulkmoverpb.NewStaleWriteIDError(name, id, scopePosition(name, table.Position)))
}

// readTableEnd returns the Position and the Bounds of a write to the range with name.
func (s kvServer) readTableEnd(ctx context.Context, name string) (result partition.WriteResult, _ error) {
	err := s.replica.Read(ctx, name, 0, func(store *partition.Store) error {
		state := store.GetState()
		result.Position, result.Bounds = state.Summary.Results.GetEnd(), state.Bounds
		return nil
	})
	return result, err
}

// redirectWriteID handles a scoped id that is outside the table of the range with name. It returns the position of the ID
// that replaces id. If that is 0, result and err end the attempt.
func (s kvServer) redirectWriteID(
	ctx context.Context, name string, id *bulkmoverpb.WriteID,
) (result partition.WriteResult, position uint64, err error) {
	if result, err = s.readTableEnd(ctx, name); err != nil {
		return result, 0, err
	}
	request := &bulkmoverpb.RedirectWriteIDRequest{WriteId: id, WritePosition: scopePosition(name, result.Position)}
	staleError := bulkmoverpb.NewStaleWriteIDError(name, id, request.WritePosition)
	if result.Bounds.IsFull() || mayBeIssuer(name, id.Position, result.Position) {
		return result, 0, staleError
	}
	if id.IsFirstAttempt {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, firstRedirectTimeout)
		defer cancel()
	}
	response, err := s.callIssuer(ctx, messagepb.GetPartitionName(name), request, result)
	switch {
	case err == nil && response != nil:
		result.Applied, result.Version = response.Applied, response.Version
		return result, response.WritePosition, nil
	case bulkmoverpb.GetRefusal(err).GetIsWriteIdCancelled():
		return result, 0, newCancelledError(cancelledMessage)
	case id.IsFirstAttempt:
		return result, 0, staleError
	case err == nil:
		return result, 0, status.Errorf(codes.OutOfRange, "no range of partition %q keeps results for write_id.position %d, as after "+
			"a merge or a drop; an earlier attempt may have applied", messagepb.GetPartitionName(name), id.Position)
	case status.Code(err) == codes.OutOfRange:
		return result, 0, status.Convert(err).Err()
	}
	return result, 0, bulkmoverpb.NewUnavailable("the range that has issued write_id.position %d is unavailable: %v", id.Position, err)
}

// callIssuer sends request to the range of partitionName that has issued its ID's position. It returns nil if that range no
// longer exists. table describes the calling range. It lists the ranges at the control group only if this node knows no
// name that matches.
func (s kvServer) callIssuer(
	ctx context.Context, partitionName string, request *bulkmoverpb.RedirectWriteIDRequest, table partition.WriteResult,
) (*bulkmoverpb.RedirectWriteIDResponse, error) {
	isIssuer := func(name string) bool {
		return messagepb.GetPartitionName(name) == partitionName && mayBeIssuer(name, request.WriteId.Position, table.Position)
	}
	names := append(s.router.proxy.ListCachedRangeNames(partitionName),
		partitionName, messagepb.FormatRangeName(partitionName, table.Bounds.GetEndKey()))
	s.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) {
		names = append(names, current.ListPartitions(catalog.Serving, catalog.Frozen)...)
	})
	if !slices.ContainsFunc(names, isIssuer) {
		ranges, err := s.router.proxy.ListRanges(ctx, partitionName)
		if err != nil {
			return nil, err
		}
		for _, bounds := range ranges {
			names = append(names, messagepb.FormatRangeName(partitionName, bounds.StartKey))
		}
	}
	index := slices.IndexFunc(names, isIssuer)
	if index < 0 {
		return nil, nil
	}
	request.Partition = names[index]
	response, err := bulkmoverpb.NewKVClient(s.router.proxy).RedirectWriteID(ctx, request)
	if errors.Is(err, client.ErrNotFound) {
		return nil, nil
	}
	return response, err
}

func (s kvServer) RedirectWriteID(
	ctx context.Context, request *bulkmoverpb.RedirectWriteIDRequest,
) (*bulkmoverpb.RedirectWriteIDResponse, error) {
	name, id := request.Partition, request.WriteId
	redirect, isValid := encodeRedirect(id.GetPosition(), request.WritePosition)
	if !isValid {
		return nil, bulkmoverpb.NewInvalid("write_id.position %d and write_position %d are not from two ranges of one partition",
			id.GetPosition(), request.WritePosition)
	}
	if err := s.replica.CheckClusterVersion(ctx, clusterpb.ClusterVersion6, "RedirectWriteID"); err != nil {
		return nil, err
	}
	result, err := s.replica.Write(ctx, &clusterpb.Write{Partition: name, Id: convertToTableID(name, id), Redirect: redirect}, 0)
	if isStaleWriteID(err) {
		return nil, s.newStaleWriteIDError(ctx, name, id)
	}
	if redirect = result.GetRedirect(); redirect == cancelledRedirect {
		return nil, newCancelledError(cancelledMessage)
	} else if redirect != 0 {
		return &bulkmoverpb.RedirectWriteIDResponse{WritePosition: decodeRedirect(id.Position, redirect)}, err
	}
	return &bulkmoverpb.RedirectWriteIDResponse{Applied: result.Applied, Version: result.Version}, err
}
