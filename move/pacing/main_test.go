package pacing

import (
	"testing"

	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
)

func TestMain(m *testing.M) { testslot.RunPackage(m, 3) }
