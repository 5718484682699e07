package catalog

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// drawCommand returns any command on two partitions, with IDs near those in use so that many apply.
func drawCommand(random *rand.Rand, c *testCatalog) *command {
	name := []string{"p", "q"}[random.IntN(2)]
	drawID := func() uint64 { return max(c.GetPartition(name).GetHighestId(), 2) - 2 + random.Uint64N(5) }
	id, reversesID := drawID(), drawID()*random.Uint64N(2)
	attempt := c.GetMove(id).GetAttempt() + random.Uint64N(4)/3
	spec := newSpec(name, id)
	spec.Revision, spec.ReversesMoveId = random.Uint64N(3), reversesID
	nodeID := random.Uint64N(4)
	commands := []*command{
		newWrite(name), newCreate(name, id), newDrop(name, id*random.Uint64N(2)), newPutMove(spec), newFreeze(id), newUnfreeze(id, attempt),
		newCommit(id, attempt), newAbort(name, id), newMarkDelivered(id), newRelease(id), newBegin(name, id, reversesID),
		newIngest(name, id, random.Uint64N(2)), newActivate(name, id), newDiscard(name, id, []string{"", "failure"}[random.IntN(2)]),
		newVersion2Begin(name, id, reversesID), newRestart(name, id, c.GetPartition(name).GetStoreId()),
		newRevoke(name, id),
		newExpectMember(nodeID, name, random.Uint64N(4)), newChangeMember(clusterpb.ChangeMember_Action(random.IntN(5)), nodeID, random.Uint64N(4)),
	}
	return commands[random.IntN(len(commands))]
}

func TestRandomCommandsKeepTheInvariants(t *testing.T) {
	acceptedKinds := map[reflect.Type]bool{}
	for seed := range uint64(150) {
		random, c := rand.New(rand.NewPCG(seed, 0)), newTestCatalog(t)
		// lastIndexes follows the effects alone, as a replica's set of stores does.
		lastIndexes := map[uint64]uint64{}
		for range 400 {
			before, applied := proto.CloneOf(c.state), drawCommand(random, c)
			effect, err := c.applyChecked(applied)
			if err == nil {
				acceptedKinds[reflect.TypeOf(applied.Kind)] = true
			}
			if delete(lastIndexes, effect.RemovedStoreID); effect.IsStoreCommand {
				lastIndexes[effect.StoreID] = c.index
			}
			if !maps.Equal(lastIndexes, c.GetLastIndexes()) {
				t.Fatalf("seed %d: after {%v} the effects give stores %v, expected %v", seed, applied, lastIndexes, c.GetLastIndexes())
			}
			for name, record := range before.Partitions {
				if c.GetPartition(name).GetHighestId() < record.HighestId {
					t.Fatalf("seed %d: {%v} lowered the highest ID of %q", seed, applied, name)
				}
			}
			for id, move := range before.Moves {
				if after := c.GetMove(id); after == nil && !move.Finished || after != nil && move.Decision != Undecided && after.Decision != move.Decision {
					t.Fatalf("seed %d: {%v} changed move {%v} to {%v}", seed, applied, move, after)
				}
			}
			if !slices.ContainsFunc(c.GetMembers(), (*clusterpb.Member).GetVoter) {
				t.Fatalf("seed %d: {%v} left no voter", seed, applied)
			}
		}
	}
	if len(acceptedKinds) != 17 {
		t.Errorf("only %v were accepted, expected 17 kinds", acceptedKinds)
	}
}

// FuzzDecodeAndApply applies any command to any state that Decode accepts.
func FuzzDecodeAndApply(f *testing.F) {
	for seed := range uint64(100) {
		random, c := rand.New(rand.NewPCG(seed, 0)), newTestCatalog(f)
		for range 3 * seed {
			_, _ = c.Apply(seed, drawCommand(random, c))
		}
		encoded, err := proto.Marshal(drawCommand(random, c))
		if err != nil {
			f.Fatal(err)
		}
		f.Add(c.encodeState(), encoded)
	}
	f.Fuzz(func(t *testing.T, state, encoded []byte) {
		decoded, err := Decode(state)
		applied := &command{}
		if err != nil || proto.Unmarshal(encoded, applied) != nil {
			return
		}
		_, _ = (&testCatalog{Catalog: decoded, t: t}).applyChecked(applied)
	})
}
