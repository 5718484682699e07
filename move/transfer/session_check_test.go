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

func TestForwarderLearnsTheNumberOfItsReceivers(t *testing.T) {
	f := newChunkFixture()
	f.stepAfter(0, 1)
	downloads, receiverCounts := f.finishExport(f.exports[0]), map[clusterpb.PeerAddress]uint32{}
	for _, download := range downloads {
		if forwarder := download.Request.(*clusterpb.StageFileRequest).Forwarder; forwarder != nil {
			receiverCounts[forwarder.Decode()]++
		}
	}
	for _, download := range downloads {
		count := download.Request.(*clusterpb.StageFileRequest).ForwardedReceiverCount
		if len(receiverCounts) != 1 || count != receiverCounts[download.Address] {
			t.Errorf("%v has a forwarded_receiver_count of %d; the forwarders have the receivers %v", download.Address, count, receiverCounts)
		}
	}
}

func TestChunkThatItsExporterHasCheckedIsNotCheckedAgain(t *testing.T) {
	f := newChunkFixture()
	f.config.ExportersCheckChunks = true
	f.stepAfter(0, 1)
	for _, download := range f.finishExport(f.exports[0]) {
		f.calls.Deliver(download.ID, &messagepb.Empty{}, nil)
		if chunk := download.Request.(*clusterpb.StageFileRequest).Chunk; chunk != nil || !f.Items[0].IsHeldBy(download.Address) {
			t.Errorf("%v was asked to check {%v}, or does not hold the file that it has staged", download.Address, chunk)
		}
	}
}
