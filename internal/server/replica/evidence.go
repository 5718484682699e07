package replica

import (
	"time"

	"github.com/porchester-graph/bulkmover/internal/server/admission"
)

// getEvidence returns one consistent state of all evidence except the log.
func (p *peerSet) getEvidence() admission.Evidence {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	evidence := admission.Evidence{
		NodeID: p.nodeID, GroupID: p.group, StartID: p.startID, Metadata: p.getMetadataLocked(), Findings: p.findings,
		HasCommittedMembers: p.membersPosition != nil, ControlAnswerAge: time.Since(p.controlAnsweredAt),
		Peers: make(map[uint64]admission.Peer, len(p.peers)),
	}
	for nodeID, known := range p.peers {
		evidence.Peers[nodeID] = admission.Peer{Status: known.status, IsLive: known.isLive, HasEnded: known.hasEnded}
	}
	return evidence
}

func (p *peerSet) getFindings() admission.Findings {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.findings
}

func (p *peerSet) updateFindings(update func(*admission.Findings)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	update(&p.findings)
}

// observeRestoreCount records the accepted restore that a peer or the control group reports. See admission.Recovery.
func (p *peerSet) observeRestoreCount(restoreCount uint64, isInProgress bool, nodeIDs ...uint64) {
	p.updateFindings(func(findings *admission.Findings) {
		findings.Recovery.Observe(admission.Recovery{RestoreCount: restoreCount, IsInProgress: isInProgress, NodeIDs: nodeIDs})
	})
}

// resetMembershipToSeeds performs admission.ActionForgetGroup.
func (p *peerSet) resetMembershipToSeeds() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.metadata.Members, p.metadata.MembersIndex, p.metadata.MembersTerm = p.seeds, 0, 0
	p.metadata.InitialMembers, p.membersPosition, p.findings.HasForgottenGroup = nil, nil, true
}
