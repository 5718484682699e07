package digest

import (
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestBatchEqualsTheSumOfItsRecords(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random, batch, expected := rand.New(source), &Batch{}, &clusterpb.Summary{}
	for recordCount := range 3000 {
		content := make([]byte, 1+random.IntN([]int{40, 2 * maxBatchedRecordBytes, 2 * maxCopiedRecordBytes}[random.IntN(5)/2]))
		_, _ = source.Read(content)
		keyBytes := 1 + random.IntN(len(content))
		batch.AddRecord(content[:keyBytes], content[keyBytes:])
		if HashRecord(content[:keyBytes], content[keyBytes:]).AddTo(expected); random.IntN(100) > 0 {
			continue
		}
		actual := &clusterpb.Summary{}
		if batch.AddTo(actual); !proto.Equal(actual, expected) {
			t.Fatalf("after %d records the sum is {%v}; expected {%v}", recordCount+1, actual, expected)
		}
	}
}
