package move

import (
	"fmt"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// UnreadableKeyError is an ErrRangeDamaged with which View.ExportChunk can say how far the damage reaches.
type UnreadableKeyError struct {
	// NextKey is above the start of the requested range. No export that starts between the two can succeed.
	NextKey []byte
	// NewerRecords has, in order, the keys between the two whose value or deletion is newer than the damage.
	NewerRecords []*messagepb.Mutation
}

func (e *UnreadableKeyError) Error() string {
	return fmt.Sprintf("%v before key %q", ErrRangeDamaged, e.NextKey)
}

// Unwrap returns ErrRangeDamaged.
func (e *UnreadableKeyError) Unwrap() error { return ErrRangeDamaged }
