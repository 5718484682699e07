package bulkmoverpb

import "testing"

// A refusal travels in gRPC's metadata, which most clients limit to 8 KiB.
func TestRefusalQuotesOnlyTheStartOfAKey(t *testing.T) {
	mutation := &Mutation{Key: make([]byte, MaxKeyBytes), Value: []byte("value"), Delete: true}
	_, err := ValidateRequest(&BatchRequest{Partition: "p", Mutations: []*Mutation{mutation}})
	if err == nil || len(err.Error()) > 1<<10 {
		t.Errorf("the error is %.100v; expected a refusal of at most 1 KiB", err)
	}
}
