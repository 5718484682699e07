package transfer

import (
	"errors"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

func TestReceivingLeaderChecksChunksOnlyWithoutTwoFollowers(t *testing.T) {
	for receiverCount, expectsCheck := range map[int]bool{1: true, 2: true, 3: false} {
		f := newChunkFixture()
		f.ReceivingLeader, f.receivers = f.receivers[2], f.receivers[3-receiverCount:]
		f.stepAfter(0, 1)
		for _, download := range f.finishExport(f.exports[0]) {
			isChecked := download.Request.(*clusterpb.StageFileRequest).Chunk != nil
			if expected := expectsCheck || download.Address != f.ReceivingLeader; isChecked != expected {
				t.Errorf("with %d receivers, isChecked is %t for %v; expected %t", receiverCount, isChecked, download.Address, expected)
			}
		}
	}
}

func TestNoReceiverHoldsAChunkBeforeItsCheck(t *testing.T) {
	f := newChunkFixture()
	f.ReceivingLeader = f.receivers[2]
	f.stepAfter(0, 1)
	downloads, item := f.finishExport(f.exports[0]), f.Items[0]
	f.calls.Deliver(downloads[2].ID, &messagepb.Empty{}, nil)
	f.calls.Deliver(downloads[0].ID, nil, errors.New("the records have another summary"))
	if item.IsHeldBy(f.ReceivingLeader) {
		t.Error("the leader holds a chunk that no receiver has accepted after a check")
	}
	f.calls.Deliver(downloads[1].ID, &messagepb.Empty{}, nil)
	if !item.IsHeldBy(f.ReceivingLeader) || !item.IsHeldBy(f.receivers[1]) {
		t.Error("the receivers that have staged a checked chunk do not hold it")
	}
}
