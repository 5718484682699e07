package ownership

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// newClaim returns a claim to the keys of partition p from start to before end, where "" is no bound.
func newClaim(groupID uint64, name, start, end string, operationID uint64) Claim {
	return Claim{
		GroupID: groupID, Name: name, Partition: "p", OperationID: operationID, Epoch: operationID,
		Bounds: &clusterpb.KeyRange{Start: []byte(start), End: []byte(end)},
	}
}

// newControl returns confirmed records that have sent the operations up to lastID to every group.
func newControl(lastID uint64) *simulatedControl {
	c := &newSimulation(0, Reconcile).control
	for range lastID {
		c.allocateID(groupIDs...)
	}
	return c
}

// assignClaims adds an entry for each of claims.
func (c *simulatedControl) assignClaims(claims ...Claim) {
	for _, claim := range claims {
		c.Entries[claim.Name] = &clusterpb.DirectoryEntry{Name: claim.Name, Group: claim.GroupID, Epoch: claim.Epoch, OperationId: 1}
		c.Entries[claim.Name].Bounds = &messagepb.RangeBounds{StartKey: claim.Bounds.Start, EndKey: claim.Bounds.End}
	}
}

// runGroupRound answers survey number N with claims[N], or else with the last of claims. It describes each proposal.
func (c *simulatedControl) runGroupRound(ids []uint64, claims ...[]Claim) (proposals []string) {
	for round := NewGroupRound(&c.Records, ids); ; {
		actions, _ := Reconcile(&c.Records, round)
		if c.storeChanges(actions); actions.IsEmpty() {
			slices.Sort(proposals)
			return proposals
		}
		if survey := (Survey{}); len(actions.SurveyedGroupIDs) > 0 {
			for _, id := range ids {
				survey[id] = &Inventory{History: History{Incarnation: 1}, IsChecked: true}
			}
			for _, claim := range claims[min(len(round.surveys), len(claims)-1)] {
				survey[claim.GroupID].Claims = append(survey[claim.GroupID].Claims, claim)
			}
			round.RecordSurvey(survey)
		}
		for _, proposal := range actions.Proposals {
			description := fmt.Sprint(proposal.GroupID, " ", proposal.key.purpose)
			if quarantine := proposal.Command.GetQuarantinePartition(); quarantine != nil {
				description += fmt.Sprintf(" %s to %d", quarantine.Partition, quarantine.Owner.GetId())
			}
			proposals = append(proposals, description)
			round.RecordOutcome(proposal, nil)
		}
	}
}

func requireProposals(t *testing.T, actual []string, expected ...string) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Errorf("the proposals are %q; expected %q", actual, expected)
	}
}

func TestComparisonFollowsKeyRanges(t *testing.T) {
	t.Parallel()
	otherPartition := newClaim(2, "q", "", "", 5)
	otherPartition.Partition = "q"
	for name, test := range map[string]struct {
		claims   []Claim
		expected []string
	}{
		"adjacent ranges":   {[]Claim{newClaim(1, "p", "", "m", 1), newClaim(2, "right", "m", "", 5)}, nil},
		"another partition": {[]Claim{newClaim(1, "p", "", "", 1), otherPartition}, nil},
		"a rolled-back parent beside its moved half": {
			[]Claim{newClaim(1, "p", "", "", 1), newClaim(2, "right", "m", "", 5)}, []string{"1 quarantine p to 0"},
		},
		"a rolled-back half beside the merged range": {
			[]Claim{newClaim(1, "p", "", "", 6), newClaim(2, "right", "m", "", 5)}, []string{"2 quarantine right to 1"},
		},
		"one shared key": {
			[]Claim{newClaim(1, "p", "", "m\x00", 1), newClaim(2, "right", "m", "", 5)}, []string{"1 quarantine p to 0"},
		},
		"a range that is older than a superseded one": {
			[]Claim{newClaim(1, "left", "", "m", 1), newClaim(2, "p", "", "", 3), newClaim(3, "right", "m", "", 5)},
			[]string{"1 quarantine left to 0", "2 quarantine p to 0"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, isOld := range []bool{false, true} {
				c := newControl(9)
				c.IsOld = isOld
				requireProposals(t, c.runGroupRound(groupIDs, test.claims), test.expected...)
			}
		})
	}
}

func TestMoveBetweenTwoReadsIsNoConflict(t *testing.T) {
	t.Parallel()
	source, destination := newClaim(1, "p", "", "", 1), newClaim(2, "p", "", "", 2)
	requireProposals(t, newControl(2).runGroupRound(groupIDs, []Claim{source, destination}, []Claim{destination}))
	requireProposals(t, newControl(2).runGroupRound(groupIDs, []Claim{source, newClaim(2, "right", "m", "", 2)},
		[]Claim{newClaim(1, "p", "", "m", 1), newClaim(2, "right", "m", "", 2)}))
}

func TestRecoveryQuarantinesAClaimWithOutdatedBounds(t *testing.T) {
	t.Parallel()
	left, right := newClaim(1, "p", "", "m", 1), newClaim(2, "right", "m", "", 5)
	for restored, expected := range map[Claim][]string{
		left:                        {"1 apply directory"},
		newClaim(1, "p", "", "", 1): {"1 apply directory", "1 quarantine p to 0"},
	} {
		c := newControl(5)
		c.assignClaims(left, right)
		c.groups[1].History.RestoreCount, c.groups[1].IsRecovering = 1, true
		requireProposals(t, c.runGroupRound([]uint64{1}, []Claim{restored}), expected...)
	}
}

// Empty records are those of a control group that is being rebuilt.
func TestEmptyRecordsKeepEveryCopy(t *testing.T) {
	t.Parallel()
	c := newControl(0)
	if garbage := c.ListGarbage(1, &messagepb.GroupInventory{IncomingMoveIds: map[string]uint64{"p": 7}}); len(garbage) > 0 {
		t.Errorf("the garbage is %v; expected none", garbage)
	}
	c.IsOld, c.groups[1].History.RestoreCount, c.groups[1].IsRecovering = true, 1, true
	requireProposals(t, c.runGroupRound(groupIDs, []Claim{newClaim(1, "p", "", "m", 1), newClaim(2, "right", "m", "", 5)}), "1 apply directory")
}

func TestClaimIndexNamesExactlyTheGroupsWithOverlaps(t *testing.T) {
	t.Parallel()
	random, keys := rand.New(rand.NewPCG(1, 0)), []string{"", "b", "c", "d", "e", "f", "g", ""}
	var index ClaimIndex
	claims := make([][]Claim, 5)
	for range 5000 {
		groupID := random.Uint64N(5)
		claims[groupID] = nil
		for range random.IntN(3) {
			startIndex := random.IntN(len(keys) - 1)
			claim := newClaim(groupID, "", keys[startIndex], keys[min(startIndex+1+random.IntN(3), len(keys)-1)], 1)
			claim.Partition = partitionNames[random.IntN(2)]
			claims[groupID] = append(claims[groupID], claim)
		}
		index.SetClaims(groupID, claims[groupID])
		var expectedIDs []uint64
		all := slices.Concat(claims...)
		for claimIndex, claim := range all {
			if slices.ContainsFunc(slices.Concat(all[:claimIndex], all[claimIndex+1:]), claim.overlaps) {
				expectedIDs = append(expectedIDs, claim.GroupID)
			}
		}
		if ids := index.ListConflictingGroups(); !slices.Equal(ids, slices.Compact(expectedIDs)) {
			t.Fatalf("the conflicting groups of %v are %v; expected %v", all, ids, expectedIDs)
		}
	}
}

// No group claims the upper part between the commit of its move and its activation, and old records know neither it nor the split.
func TestRestoredParentYieldsToTheMoveOfItsUpperPart(t *testing.T) {
	t.Parallel()
	upperName := messagepb.FormatRangeName("p", []byte("m"))
	for sourceID, expectedPurpose := range map[uint64]string{1: "revoke", 2: "quarantine"} {
		c := newControl(1)
		c.assignClaims(newClaim(1, "p", "", "", 1))
		c.IsOld, c.groups[1].History.RestoreCount, c.groups[1].IsRecovering = true, 1, true
		survey := Survey{}
		for _, id := range groupIDs {
			survey[id] = &Inventory{History: History{Incarnation: 1}, IsChecked: true}
		}
		survey[1].Claims, survey[sourceID].OutgoingMoveIDs = []Claim{newClaim(1, "p", "", "", 1)}, []uint64{4}
		survey[3].IncomingMoveIDs = map[string]uint64{upperName: 4}
		survey[3].IncomingBounds = map[string]*messagepb.RangeBounds{upperName: {StartKey: []byte("m")}}
		round := NewGroupRound(&c.Records, groupIDs)
		round.RecordSurvey(survey)
		round.RecordSurvey(survey)
		if actions, _ := Reconcile(&c.Records, round); len(actions.Proposals) != 1 || actions.Proposals[0].key.purpose != expectedPurpose {
			t.Errorf("with source %d the proposals are %v; expected one to %s", sourceID, actions.Proposals, expectedPurpose)
		}
	}
}
