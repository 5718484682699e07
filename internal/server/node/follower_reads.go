package node

import (
	"context"
	"maps"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const followerReportInterval = 100 * time.Millisecond

// readRequest is a Get, MultiGet or Scan.
type readRequest interface {
	GetPartition() string
	GetAllowsFollower() bool
}

// getFollowerReadPercent returns the follower_read_percent of a response for the range with name.
func (n *node) getFollowerReadPercent(name string) uint32 {
	if percent := n.shares.GetFollowerReadPercent(name); percent > 0 && n.replica.GetLeadership().IsLeader {
		return percent
	}
	return 0
}

func (n *node) getFollowerReadReport() *clusterpb.FollowerReadReport {
	if n.replica.GetLeadership().IsLeader {
		return n.shares.GetLeaderReport(time.Now())
	}
	_, loads := n.load.getLoads()
	report := &clusterpb.FollowerReadReport{Loads: map[string]*bulkmoverpb.Load{}}
	for _, name := range sortByRequestRate(loads)[:min(len(loads), maxHotPartitions)] {
		report.Loads[name] = loads[name]
	}
	return report
}

// observeFollowerReads gives a follower its leader's windows, and a leader its followers' loads, until ctx ends.
func (n *node) observeFollowerReads(ctx context.Context) {
	_ = notify.RunPeriodically(ctx, followerReportInterval, func() error {
		reports, leader := n.replica.ListFollowerReadReports(), n.replica.GetLeadership()
		n.shares.SetLeaderReport(time.Now(), reports[leader.NodeID])
		if !leader.IsLeader {
			reports = nil
		}
		n.load.followerReports.Store(&reports)
		return nil
	})
}

// addFollowerLoads returns total and partitions with the reads of reports. used_cores stays that of the leader.
func addFollowerLoads(
	total *bulkmoverpb.Load, partitions map[string]*bulkmoverpb.Load, reports map[uint64]*clusterpb.FollowerReadReport,
) (*bulkmoverpb.Load, map[string]*bulkmoverpb.Load) {
	addReads := func(own, added *bulkmoverpb.Load) *bulkmoverpb.Load {
		sum := &bulkmoverpb.Load{}
		proto.Merge(sum, own)
		sum.ReadsPerSecond += added.GetReadsPerSecond()
		sum.ReadBytesPerSecond += added.GetReadBytesPerSecond()
		sum.ReadP99Ms = max(sum.ReadP99Ms, added.GetReadP99Ms())
		return sum
	}
	sums := make(map[string]*bulkmoverpb.Load, len(partitions))
	maps.Copy(sums, partitions)
	for _, report := range reports {
		for name, load := range report.Loads {
			total, sums[name] = addReads(total, load), addReads(sums[name], load)
		}
	}
	return total, sums
}

// allowsFollower reports whether the encoded read sets allows_follower. It decides only whether reads share a read index.
func allowsFollower(encodedRequest []byte) bool {
	const allowsFollowerField = 400
	for len(encodedRequest) > 0 {
		number, _, length := protowire.ConsumeField(encodedRequest)
		if length < 0 || number == allowsFollowerField {
			return length > 0
		}
		encodedRequest = encodedRequest[length:]
	}
	return false
}
