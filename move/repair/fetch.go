package repair

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	// FetchRetryInterval is the pause after a Fetch that did not get its file.
	FetchRetryInterval = 100 * time.Millisecond
	fetchWatchTimeout  = time.Second
	// Missing files are fetched between applies, and peers keep each for only seconds. Below
	// this multiple of the catch-up's own rate, a short lag would grow until it needs a repair.
	fetchRateFactor = 2
)

// Fetch is one attempt to get a file that a committed Ingest needs, which is cheaper than a repair. It joins a
// download from the exporter that is still running, and otherwise asks each peer.
type Fetch struct {
	Calls  *transfer.Calls
	Config Config
	Peers  []clusterpb.PeerAddress
	// File is needed by Ingest, the command at Index.
	Index  uint64
	Ingest *clusterpb.Ingest
	File   *clusterpb.File

	// NeedsRepair means that no peer has the file and one has applied the command, which the host must then drop.
	IsStaged, NeedsRepair bool

	callID, callCount uint64
}

// Step returns true once the attempt has ended.
func (f *Fetch) Step() (isDone bool) {
	peerCount := uint64(len(f.Peers))
	switch {
	case f.Calls.IsOutstanding(f.callID):
		return false
	case f.IsStaged || f.NeedsRepair || f.callCount == 2*peerCount:
		return true
	}
	// The first peer varies with the file, which spreads the load.
	peer := f.Peers[(f.File.ChecksumLow%peerCount+f.callCount)%peerCount]
	if f.callCount++; f.callCount <= peerCount {
		request := &clusterpb.StageFileRequest{
			StoreId: f.Config.StoreID, File: f.File, Holder: peer.Encode(),
			Priority:          clusterpb.Priority_PRIORITY_REPAIR,
			MinBytesPerSecond: fetchRateFactor * f.Ingest.MinBytesPerSecond,
		}
		f.callID = transfer.StartCall(f.Calls, f.Config.Address, request, 0,
			func(_ proto.Message, err error) { f.IsStaged = err == nil })
		return false
	}
	f.callID = transfer.StartCall(f.Calls, peer,
		&clusterpb.WatchStoreRequest{StoreId: f.Config.StoreID}, fetchWatchTimeout,
		func(report *clusterpb.StoreReport, _ error) {
			f.NeedsRepair = report.GetState().GetAppliedIndex() >= f.Index
		})
	return false
}
