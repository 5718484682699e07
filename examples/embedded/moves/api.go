package moves

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"

	"example.com/embedded/kv"
)

// convertRefusal gives status 421 to a request for another group's partition, and 400 to one that cannot succeed.
func convertRefusal(err error) error {
	switch messagepb.GetRefusal(err).GetReason() {
	case messagepb.Refusal_REASON_MOVED:
		return kv.StatusError{Status: http.StatusMisdirectedRequest, Err: err}
	case messagepb.Refusal_REASON_INVALID:
		return kv.NewBadRequest(err)
	}
	return err
}

// finishRequest reports a client's latency to the pacing, which slows a move that raises it.
func (h *host) finishRequest(ctx context.Context, signal pacing.Signal, startedAt time.Time, err error) error {
	if err == nil || ctx.Err() != nil {
		h.member.Budget.RecordRequest(signal, startedAt, err != nil)
	}
	return convertRefusal(err)
}

func (h *host) Write(ctx context.Context, write kv.Write) error {
	startedAt := time.Now()
	_, err := h.proposeEntry(ctx, write.Encode())
	return h.finishRequest(ctx, pacing.WriteLatency, startedAt, err)
}

func (h *host) Read(ctx context.Context, partition string, read kv.ReadFunc) error {
	startedAt := time.Now()
	err := h.node.ConfirmLeader(ctx)
	if err == nil {
		readStore := func(owned move.Store) error { return owned.(*store).readPartition(read) }
		_, err = h.member.Read(ctx, partition, math.MaxUint64, readStore)
	}
	return h.finishRequest(ctx, pacing.ReadLatency, startedAt, err)
}

// newHandler adds the operator's requests to the plain store's API.
func (h *host) newHandler() http.Handler {
	handler := kv.NewHandler(h.node, h)
	handler.Handle("POST /commands", kv.HandlerFunc(h.runCommand))
	handler.Handle("GET /moves/{id}", kv.HandlerFunc(h.getProgress))
	handler.Handle("POST /partitions/{partition}/accept-records", kv.HandlerFunc(h.acceptRecords))
	handler.Handle("POST /finalize-upgrade", kv.HandlerFunc(func(request *http.Request) ([]byte, error) {
		return nil, convertRefusal(h.member.FinalizeUpgrade(request.Context()))
	}))
	return handler
}

// runCommand proposes the clusterpb.Command whose JSON is the body.
func (h *host) runCommand(request *http.Request) ([]byte, error) {
	command := &clusterpb.Command{}
	body, err := io.ReadAll(request.Body)
	if err := cmp.Or(err, protojson.Unmarshal(body, command), h.checkCommand(command)); err != nil {
		return nil, kv.NewBadRequest(err)
	}
	if create := command.GetCreatePartition(); create != nil {
		create.PreservesIncoming = true // This host has no directory that knows whether a move has ended.
	}
	_, err = h.member.Propose(request.Context(), command)
	return nil, convertRefusal(err)
}

func (h *host) checkCommand(command *clusterpb.Command) error {
	switch destination := command.GetPutMove().GetDestination(); {
	case string(newPrefix(cmp.Or(command.GetCreatePartition().GetId(), command.GetPutMove().GetId()))) == "!badger!":
		return errors.New("the ID spells the key prefix that Badger reserves")
	case command.GetCreatePartition().GetWritePosition() != 0:
		return errors.New("writePosition must be 0, because this store has no write IDs")
	case command.GetCreatePartition() != nil:
		return kv.CheckPartitionName(command.GetCreatePartition().Partition)
	case command.GetAbortMove().GetIsRevoked():
		return errors.New("only the mover may set isRevoked, which reverts a commit that the destination may have activated")
	case command.GetAbortMove() != nil, len(destination.GetNodes()) > 0 && destination.Id != h.groupID:
		return nil
	}
	return errors.New("expected createPartition, abortMove, or a putMove that lists the nodes of another group")
}

func (h *host) getProgress(request *http.Request) ([]byte, error) {
	id, err := strconv.ParseUint(request.PathValue("id"), 10, 64)
	if err != nil {
		return nil, kv.NewBadRequest(err)
	}
	query := &clusterpb.GetOutgoingMoveRequest{MoveId: id, RequireLeader: true}
	response, err := h.member.GetPeerService().GetOutgoingMove(request.Context(), query)
	if err != nil {
		return nil, err
	}
	if response.Move == nil {
		return nil, kv.StatusError{Status: http.StatusNotFound, Err: fmt.Errorf("this group has no move %d", id)}
	}
	return protojson.Marshal(response.Progress)
}
