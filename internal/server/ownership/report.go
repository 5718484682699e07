package ownership

import (
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// ReadKind is what a round asks about its move.
type ReadKind int

const (
	// ReadOutgoingMove asks the source's leader for Report.Outgoing and Report.Progress. It is not linearizable, so only
	// a decision that it shows is a fact.
	ReadOutgoingMove ReadKind = iota
	// ReadDestinationReplica asks any replica of the destination for Report.Partition. Only an activation is a fact.
	ReadDestinationReplica
	// ReadSource and ReadDestination are linearizable reads of Report.Partition and the fields below it. A group in a
	// forced recovery does not answer them.
	ReadSource
	ReadDestination
	// ReadOwner is a linearizable read of each range that the move carried, at its present owner. It has an empty Report.
	ReadOwner
)

// Read identifies a read within its round.
type Read struct {
	Kind ReadKind
	// Name is the range that a ReadDestination asks about, or "" for the move's.
	Name string
	// proposalCount distinguishes a read from the same one before a proposal.
	proposalCount int
}

// Report is the answer to a Read.
type Report struct {
	// Outgoing is nil if the source has no record of the move.
	Outgoing *clusterpb.OutgoingMove
	Progress *messagepb.MoveProgress
	// Partition is nil if the group has no record of the name.
	Partition *clusterpb.PartitionRecord
	// DerivedStoreCount, in a ReadDestinationReplica, is the number of stores that splits have made of the move's records.
	DerivedStoreCount uint64
	// OriginMoveID is the move that had brought the records of the partition's store, if that was split off here since.
	OriginMoveID uint64
	// LastIndex is that of the partition's store.
	LastIndex uint64
	// CopiedIndex is the highest index of the source that a current replica of an incoming store has; nil if none has answered.
	CopiedIndex *uint64
}

// RecordReport takes nil if read was not answered.
func (r *Round) RecordReport(read Read, report *Report) { r.reports[read] = report }

// readReport returns nil if the read is not answered.
func (d *decision) readReport(kind ReadKind) *Report { return d.readNamedReport(kind, "") }

func (d *decision) readNamedReport(kind ReadKind, name string) *Report {
	read := Read{kind, name, d.proposalCount}
	report, isKnown := d.reports[read]
	if !isKnown {
		d.requestOnce(Actions{Read: &read})
	}
	return report
}
