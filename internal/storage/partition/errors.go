package partition

import (
	"errors"

	"github.com/porchester-graph/bulkmover/move"
)

var (
	// ErrClosed is returned by every call on a closed store or view.
	ErrClosed = errors.New("store is closed")
	// ErrDamaged marks an error after which the store must be replaced.
	ErrDamaged = move.ErrDamaged
	// ErrRangeDamaged marks an error that was caused by one damaged table. The store stays exact outside that table's
	// key range, which ListDamage returns and a RangeRepair replaces.
	ErrRangeDamaged = move.ErrRangeDamaged
)
