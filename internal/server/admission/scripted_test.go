package admission

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/syncmarker"
)

// mutation removes one rule, by changing the input or the result of DecideAdmission.
type mutation struct {
	editEvidence func(*Evidence)
	editDecision func(*Decision)
}

func editAnswers(edit func(*Evidence, *clusterpb.ReplicaStatus)) mutation {
	return mutation{editEvidence: func(e *Evidence) {
		for nodeID, peer := range e.Peers {
			if peer.Status != nil {
				peer.Status = proto.CloneOf(peer.Status)
				edit(e, peer.Status)
				e.Peers[nodeID] = peer
			}
		}
	}}
}

func (s *simulation) restartNode(n *node, isClean bool, restored *disk) {
	if isClean {
		n.shutDown()
	}
	n.disk, n.marker = cmp.Or(restored, n.disk), syncmarker.Position{}
	n.startProcess()
}

func (s *simulation) runWithout(nodeID uint64) {
	s.isolatedID = nodeID
	s.runRounds(20)
}

// restoreTokenBesideItsHolder lets nodes 1 and 3 commit writes that the holder, node 2, does not see. Node 1 then returns
// to an image with its token, beside only that holder. startFirst starts node 1 after its clean shutdown.
func restoreTokenBesideItsHolder(startFirst func(*simulation)) func(*simulation) {
	return func(s *simulation) {
		first := s.nodes[0]
		s.runWithout(3)
		first.shutDown()
		image := first.clone()
		startFirst(s)
		s.runWithout(2)
		s.restartNode(first, false, image)
		s.runWithout(3)
	}
}

// startAndSpendToken ends the exchanges with node 2 before that node has seen node 1 advance.
func startAndSpendToken(s *simulation) {
	first := s.nodes[0]
	for first.startProcess(); !first.isRunning(); first.performDecision() {
		first.exchangeWithAll(nil)
	}
}

func restoreOldImageBesideLaggingNode(s *simulation) {
	image := s.nodes[0].clone()
	s.runWithout(3)
	s.restartNode(s.nodes[0], false, image)
	s.runWithout(2)
}

func restoreEveryNodeFromFiles(s *simulation) {
	var copies []*disk
	for _, n := range s.nodes {
		copies = append(copies, n.clone())
	}
	s.runWithout(0)
	for index, n := range s.nodes {
		copies[index].isCopied = true
		s.restartNode(n, false, copies[index])
	}
	s.runWithout(0)
}

// restoreVotersBesideAbsentLearner restores nodes 1 and 2 from images in which node 3 is a learner, and isolates that node.
func restoreVotersBesideAbsentLearner(s *simulation) {
	learner := s.nodes[2]
	learner.disk = nil
	learner.startProcess()
	for !learner.isRunning() {
		s.runRound()
	}
	s.runWithout(learner.id)
	images := []*disk{s.nodes[0].clone(), s.nodes[1].clone()}
	s.runWithout(0)
	for index, image := range images {
		s.restartNode(s.nodes[index], false, image)
	}
	s.runWithout(learner.id)
}

// Each rule has faults, scripted or random, that lose a write only without it. The scripts run in the control group,
// which has no record of its own to expose an old disk.
func TestEachRuleIsNeeded(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		removal mutation
		// runScript is nil for random faults.
		runScript func(*simulation)
	}{
		"a log without a marker is unproven": {
			mutation{editEvidence: func(e *Evidence) { e.Proof.IsProven = true }}, restoreOldImageBesideLaggingNode,
		},
		"an unproven log has a vote floor": {removal: mutation{editDecision: func(d *Decision) { d.Start.VoteFloor = nil }}},
		"a majority of copies waits": {editAnswers(func(e *Evidence, status *clusterpb.ReplicaStatus) {
			e.Proof.IsCopied, status.IsLogCopied = false, false
		}), restoreEveryNodeFromFiles},
		"an unproven log waits for a learner": {mutation{editEvidence: func(e *Evidence) {
			e.Metadata.Members = slices.DeleteFunc(slices.Clone(e.Metadata.Members), func(member *clusterpb.Member) bool {
				return !member.Voter && member.NodeId != e.NodeID
			})
		}}, restoreVotersBesideAbsentLearner},
		"a spent token proves nothing": {editAnswers(func(e *Evidence, status *clusterpb.ReplicaStatus) {
			if status.HeldToken.GetSpenderStartId() != 0 {
				status.HeldToken.SpenderStartId = e.StartID
			}
		}), restoreTokenBesideItsHolder(startAndSpendToken)},
		"a token needs its holder's memory": {editAnswers(func(e *Evidence, status *clusterpb.ReplicaStatus) {
			if token := e.Metadata.ShutdownToken; token != nil && status.HeldToken == nil {
				status.HeldToken = &clusterpb.HeldToken{StartId: token.StartId, SpenderStartId: e.StartID}
			}
		}), restoreTokenBesideItsHolder(func(s *simulation) {
			startAndSpendToken(s)
			s.nodes[1].startProcess()
		})},
		"a start with a marker waits for a holder": {mutation{editEvidence: func(e *Evidence) {
			if e.Proof.IsProven {
				e.Metadata.ShutdownToken = nil
			}
		}}, restoreTokenBesideItsHolder(func(s *simulation) { s.nodes[0].startProcess() })},
	} {
		findViolation := func(removal mutation) string {
			for seed := uint64(1); test.runScript == nil && seed <= 400 || seed <= 20; seed++ {
				var s *simulation
				if test.runScript == nil {
					s = runRandomFaults(seed, removal, false)
				} else {
					s = newSimulation(seed, 3, true)
					s.mutation = removal
					s.runWithout(0)
					test.runScript(s)
				}
				if s.violation != "" {
					return fmt.Sprintf("seed %d: %s", seed, s.violation)
				}
			}
			return ""
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if violation := findViolation(mutation{}); violation != "" {
				t.Errorf("with the rule, %s", violation)
			}
			if findViolation(test.removal) == "" {
				t.Error("no write is lost without the rule")
			}
		})
	}
}

func TestCleanRebootsBesideDeadNodesNeedNoOperator(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 100; seed++ {
		s := newSimulation(seed, []uint64{3, 5}[seed%2], seed%3 == 0)
		s.runWithout(0)
		liveCount := len(s.nodes)/2 + 1
		for _, dead := range s.nodes[liveCount:] {
			dead.process = nil
		}
		for rebootCount := range 5 {
			s.restartNode(s.nodes[s.random.IntN(liveCount)], true, nil)
			writeCount := len(s.acknowledged)
			if s.runWithout(0); len(s.acknowledged) == writeCount || s.violation != "" {
				t.Fatalf("seed %d: after reboot %d, the group acknowledges no write, or has the violation %q", seed, rebootCount+1, s.violation)
			}
		}
	}
}

// rebootBesideFailingPeer stops node 1 cleanly while every node runs, and then isolates node 3. It returns an image of the disk.
func rebootBesideFailingPeer(s *simulation) (image *disk) {
	s.runWithout(0)
	s.nodes[0].shutDown()
	image, s.isolatedID = s.nodes[0].clone(), 3
	s.restartNode(s.nodes[0], false, nil)
	return image
}

func TestDataNodeNeedsNoOperatorIfAPeerDiesDuringItsReboot(t *testing.T) {
	t.Parallel()
	s := newSimulation(1, 3, false)
	rebootBesideFailingPeer(s)
	writeCount := len(s.acknowledged)
	if s.runWithout(3); len(s.acknowledged) == writeCount {
		t.Error("the group acknowledges no write")
	}
}

// Node 3 still holds the token unspent, and the control group has recorded no progress since.
func TestTokenThatIsSpentAtTheControlGroupProvesNoImage(t *testing.T) {
	t.Parallel()
	ignoreSpender := mutation{editEvidence: func(e *Evidence) {
		if progress := proto.CloneOf(e.Control.Progress); progress != nil {
			progress.TokenSpenderStartId, e.Control.Progress = e.StartID, progress
		}
	}}
	for _, removal := range []mutation{{}, ignoreSpender} {
		s := newSimulation(1, 3, false)
		s.mutation = removal
		image := rebootBesideFailingPeer(s)
		record := s.record
		s.runWithout(3)
		s.record = record
		s.restartNode(s.nodes[0], false, image)
		if s.runWithout(2); (s.violation != "") != (removal.editEvidence != nil) {
			t.Errorf("the violation is %q; expected one only without the rule", s.violation)
		}
	}
}

// journal/shutdown-token.md weighs these results.
func TestRemovalOfADeadVoterTradesOneOutageForAnother(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		injectFault     func(*simulation)
		isRemovalNeeded bool
	}{
		"a survivor loses power": {func(s *simulation) { s.restartNode(s.nodes[0], false, nil) }, true},
		"both survivors lose power": {func(s *simulation) {
			s.restartNode(s.nodes[0], false, nil)
			s.restartNode(s.nodes[1], false, nil)
		}, true},
		"a survivor dies, and the dead node returns": {func(s *simulation) {
			s.nodes[0].process = nil
			s.nodes[2].startProcess()
		}, false},
	} {
		for _, isRemoved := range []bool{false, true} {
			s := newSimulation(1, 3, false)
			s.runWithout(0)
			s.nodes[2].process = nil
			s.runWithout(0)
			if leader := s.nodes[slices.IndexFunc(s.nodes, (*node).isLeader)]; isRemoved {
				leader.proposeEntry(entry{members: leader.getCommittedMembers()[:2], isMemberChange: true})
			}
			s.runWithout(0)
			test.injectFault(s)
			writeCount := len(s.acknowledged)
			if s.runWithout(0); (len(s.acknowledged) > writeCount) != (isRemoved == test.isRemovalNeeded) || s.violation != "" {
				t.Errorf("%s, removed %t: %d writes follow, with the violation %q", name, isRemoved, len(s.acknowledged)-writeCount, s.violation)
			}
		}
	}
}
