package node

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

func TestScopedPositionBelongsToOneRange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for iteration := range 1000 {
		issuer, other := "p", messagepb.FormatRangeName("p", fmt.Append(nil, iteration))
		if iteration%2 == 0 {
			issuer, other = other, issuer
		}
		// The last creation IDs have the highest positions, to which an offset adds a carry.
		start := storemachine.NewWritePosition([]uint64{0, 1<<19 - 1, random.Uint64()}[iteration%3])
		issuerEnd, otherEnd := start+random.Uint64N(1<<30), start+random.Uint64N(1<<30)
		from, to := scopePosition(issuer, issuerEnd), scopePosition(other, otherEnd)
		if getTablePosition(issuer, from) != issuerEnd || !mayBeIssuer(issuer, from, otherEnd) || mayBeIssuer(other, from, otherEnd) {
			t.Fatalf("position %d of table end %d does not belong to range %q alone", from, issuerEnd, issuer)
		}
		if redirect, isValid := encodeRedirect(from, to); !isValid || decodeRedirect(from, redirect) != to {
			t.Fatalf("redirect %d does not lead from position %d to %d", redirect, from, to)
		}
	}
}

func TestCreationIndexOutlastsTheFinalization(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for iteration := range 1000 {
		name, creationID := fmt.Sprint("p", iteration), random.Uint64N(1<<19)
		position := storemachine.NewWritePosition(creationID) + random.Uint64N(1<<43)
		if before, after := GetCreationIndex(name, position), GetCreationIndex(name, scopePosition(name, position)); before != creationID || after != creationID {
			t.Fatalf("creation %d of partition %q has index %d before the finalization, and %d after it", creationID, name, before, after)
		}
	}
}
