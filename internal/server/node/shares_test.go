package node

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/fairshare"
)

func TestWritePositionUsesTheShareOfWrites(t *testing.T) {
	if _, kind := classifyRequest(&bulkmoverpb.GetWritePositionRequest{Partition: "p"}); kind != fairshare.KindWrite {
		t.Fatalf("GetWritePosition has kind %d; expected %d, so that excess gets do not refuse a write", kind, fairshare.KindWrite)
	}
}
