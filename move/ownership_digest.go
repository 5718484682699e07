package move

import (
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/digest"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// A replica that has applied other entries than its peers can own a partition that they have moved or dropped. They
// have no sample of that store, so replicas also compare which stores their catalogs own, and those stores' last indexes.

func newOwnershipSample(entry *clusterpb.LogPosition, lastIndexes map[uint64]uint64) *clusterpb.DigestSample {
	sample := &clusterpb.DigestSample{AppliedIndex: entry.Index, Entry: entry, Summary: &clusterpb.Summary{}}
	for id, lastIndex := range lastIndexes {
		key, value := binary.BigEndian.AppendUint64(nil, id), binary.BigEndian.AppendUint64(nil, lastIndex)
		digest.HashRecord(key, value).AddTo(sample.Summary)
	}
	return sample
}

func (r *Replica) compareOwnership(members []*clusterpb.DigestSamples, voterCount int) {
	own := r.ownershipSample.Load()
	if own == nil || r.IsCatalogRefuted() {
		return
	}
	var others []*clusterpb.DigestSample
	for _, member := range members {
		if proto.Equal(member.GetOwnership().GetEntry(), own.Entry) {
			others = append(others, member.Ownership)
		}
	}
	verdict := storemachine.CompareSamples(own, others, voterCount)
	if verdict == storemachine.Undecided {
		return
	}
	isDisputed := verdict != storemachine.Confirmed
	if !r.isOwnershipDisputed.Swap(isDisputed) && isDisputed {
		r.config.Logger.Error("a replica has another catalog; this one serves nothing unless a majority confirms it",
			"index", own.Entry.Index)
	}
	r.isCatalogRefuted.Store(verdict == storemachine.Divergent)
}

// IsCatalogRefuted reports whether a majority has had another catalog at the same log entry. The replica then serves
// nothing. No repair corrects a log, so the host should take the member out of its group.
func (r *Replica) IsCatalogRefuted() bool { return r.isCatalogRefuted.Load() }
