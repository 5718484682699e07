package simulation

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// windowChunks is the promised number of uncommitted chunks. It is not the mover's constant, so that a change to that fails.
const windowChunks = 8

// callAudit checks the window and the staging rule from the calls of one machine alone.
type callAudit struct {
	// overlapCounts has an element for each chunk export, in order: the number of earlier chunks that
	// were submitted to the receiver only after it began.
	overlapCounts []int
	// unsubmitted maps each exported chunk that is not submitted yet to its element.
	unsubmitted map[*clusterpb.Chunk]int

	// storeID and resumeIndex are the answer to the mover's BeginIncoming.
	storeID, resumeIndex uint64
	// unconfirmed holds, for each receiver, the acknowledged ingests that it is not known to hold.
	unconfirmed map[*node][]acknowledgedIngest
}

type acknowledgedIngest struct {
	index    uint64
	transfer *clusterpb.Transfer
}

func newCallAudit() callAudit {
	return callAudit{unsubmitted: map[*clusterpb.Chunk]int{}, unconfirmed: map[*node][]acknowledgedIngest{}}
}

// auditRequest checks request. It returns the function, if any, that records a successful response.
func (m *machine) auditRequest(request proto.Message) func(proto.Message) {
	audit := &m.audit
	switch request := request.(type) {
	case *clusterpb.ExportRequest:
		if request.GetChanges() != nil {
			return nil
		}
		m.node.counts["chunk exported"]++
		position := len(audit.overlapCounts)
		audit.overlapCounts = append(audit.overlapCounts, 0)
		return func(response proto.Message) {
			audit.unsubmitted[response.(*clusterpb.ExportResponse).Transfer.Chunks[0]] = position
		}
	case *clusterpb.ApplyRepairRequest:
		m.checkWindow(request.GetTransfer())
	case *clusterpb.Command:
		if request.GetBeginIncoming() != nil {
			return func(response proto.Message) {
				begun := response.(*clusterpb.ProposeResponse)
				audit.storeID, audit.resumeIndex = begun.StoreId, begun.StoreLastIndex
				clear(audit.unconfirmed)
			}
		}
		if ingest := request.GetIngest(); ingest != nil {
			receivers := m.node.findMove(ingest.MoveId).destination.nodes
			m.checkWindow(ingest.Transfer)
			m.checkStagingRule(receivers, ingest.Transfer)
			return func(response proto.Message) {
				for _, receiver := range receivers {
					acknowledged := acknowledgedIngest{response.(*clusterpb.ProposeResponse).Index, ingest.Transfer}
					audit.unconfirmed[receiver] = append(audit.unconfirmed[receiver], acknowledged)
				}
			}
		}
	}
	return nil
}

func (m *machine) checkOpenExports() {
	count := 0
	for _, open := range m.openCalls {
		if request, _ := open.request.(*clusterpb.ExportRequest); request.GetRange() != nil {
			count++
		}
	}
	if count > windowChunks {
		m.node.failf("the %s on %v exports %d chunks at once; the window is %d", m.name, m.node, count, windowChunks)
	}
}

func (m *machine) checkWindow(submitted *clusterpb.Transfer) {
	audit := &m.audit
	for _, chunk := range submitted.GetChunks() {
		position, isFirstSubmission := audit.unsubmitted[chunk]
		delete(audit.unsubmitted, chunk)
		for later := position + 1; isFirstSubmission && later < len(audit.overlapCounts); later++ {
			if audit.overlapCounts[later]++; audit.overlapCounts[later] >= windowChunks {
				m.node.failf("the %s on %v began an export with %d chunks in flight",
					m.name, m.node, audit.overlapCounts[later])
			}
		}
	}
}

// checkStagingRule requires one majority of receivers that each have held the files of proposed and of
// every earlier ingest, staged or applied.
func (m *machine) checkStagingRule(receivers []*node, proposed *clusterpb.Transfer) {
	audit, completeCount := &m.audit, 0
	for _, receiver := range receivers {
		hasStaged := func(transfer *clusterpb.Transfer) bool {
			return !slices.ContainsFunc(transfer.ListStagedFiles(), func(file *clusterpb.File) bool {
				return !receiver.everStaged[stagedFileID{audit.storeID, getFileID(file)}]
			})
		}
		appliedIndex, earlier := receiver.highestAppliedIndexes[audit.storeID], audit.unconfirmed[receiver]
		for len(earlier) > 0 && (earlier[0].index <= appliedIndex || hasStaged(earlier[0].transfer)) {
			earlier = earlier[1:]
		}
		if audit.unconfirmed[receiver] = earlier; len(earlier) == 0 && appliedIndex >= audit.resumeIndex &&
			hasStaged(proposed) {
			completeCount++
		}
	}
	if completeCount <= len(receivers)/2 {
		m.node.failf("the %s on %v proposes an ingest that %d replicas hold together with all earlier ones",
			m.name, m.node, completeCount)
	}
}
