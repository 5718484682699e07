package scenario

import (
	"strings"
	"testing"

	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/grpcpeer"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

func TestNodeStagesAChunkOnlyIfItsRecordsHaveItsDigest(t *testing.T) {
	c := startCluster(t)
	records := c.newDamageRecordSet()
	c.waitUntilCurrent(sourceGroup)
	exporterID, receiverID := c.getLeader(sourceGroup), c.getFollower(sourceGroup)
	report, err := clustergrpc.NewPeerClient(c.getConnection(exporterID)).WatchStore(c.newContext(),
		&clusterpb.WatchStoreRequest{Partition: records.partition})
	c.requireNoError(err)
	execute := grpcpeer.NewExecutor(func(address clusterpb.PeerAddress) (grpc.ClientConnInterface, error) {
		return c.getConnection(address.GetNodeID()), nil
	})
	exporter := clusterpb.NewPeerAddress(sourceGroup, exporterID, c.getNode(exporterID).Address)
	receiver, storeID := clusterpb.NewPeerAddress(sourceGroup, receiverID, c.getNode(receiverID).Address), report.Partition.StoreId
	// The first download is checked while it arrives, and the later calls read the staged file.
	for _, digestError := range []uint64{1, 0, 1} {
		response, err := execute(c.newContext(), transfer.Call{Address: exporter, ReportProgress: func(uint64) {},
			Request: &clusterpb.ExportRequest{
				StoreId: storeID, MinIndex: report.State.AppliedIndex, Kind: &clusterpb.ExportRequest_Range{Range: &clusterpb.KeyRange{}},
			}})
		c.requireNoError(err)
		chunk, blockSizes := response.(*clusterpb.ExportResponse).Transfer.Chunks[0], response.(*clusterpb.ExportResponse).BlockSizes
		if len(blockSizes) == 0 {
			t.Fatal("the export has no block_sizes")
		}
		chunk.Summary.DigestLow += digestError
		_, err = execute(c.newContext(), transfer.Call{Address: receiver, ReportProgress: func(uint64) {},
			Request: &clusterpb.StageFileRequest{StoreId: storeID, File: chunk.File, Holder: exporter.Encode(), Chunk: chunk, BlockSizes: blockSizes}})
		if digestError == 0 {
			c.requireNoError(err)
		} else if err == nil || !strings.Contains(err.Error(), "the exporter has reported") {
			t.Fatalf("staging a chunk with another digest returned %v; expected a refusal", err)
		}
	}
}
