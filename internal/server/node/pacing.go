package node

import (
	"context"
	"encoding/json"
	"io"
	"maps"
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

const (
	// pacingHintsFile holds pacing.Hints. It belongs to the machine, not to the replica, and may be deleted.
	pacingHintsFile = "pacing.json"
	// maxPacingHintsBytes bounds what is read of that file.
	maxPacingHintsBytes = 4096
	// The file is replaced at most once per pacingHintsInterval, and only if a rate has changed by pacingHintsFactor.
	pacingHintsInterval, pacingHintsFactor = 5 * time.Second, 1.03
)

func newPacingBudget(config *Config) *pacing.Budget {
	return pacing.NewBudget(pacing.Config{
		FixedBytesPerSecond: config.FixedBulkRate, Hints: readPacingHints(config), Logger: config.Logger,
	})
}

// readPacingHints returns nil if the file is absent or unreadable. The node then measures its devices again.
func readPacingHints(config *Config) (hints pacing.Hints) {
	file, err := config.FS.Open(config.FS.PathJoin(config.DataDirectory, pacingHintsFile))
	if err != nil {
		return nil
	}
	defer file.Close()
	if err := json.NewDecoder(io.LimitReader(file, maxPacingHintsBytes)).Decode(&hints); err != nil {
		config.Logger.Warn("ignoring the stored capacities of the devices", "file", pacingHintsFile, "error", err)
		return nil
	}
	return hints
}

// measureClientRoundTrip tells the budget how far away the clients are, until ctx ends.
func (n *node) measureClientRoundTrip(ctx context.Context) {
	for notify.Sleep(ctx, time.Second) == nil {
		if roundTrip, isMeasured := n.connections.MeasureClientRoundTrip(); isMeasured {
			n.budget.SetClientRoundTrip(roundTrip)
		}
	}
}

// storePacingHints keeps pacingHintsFile current until ctx ends.
func (n *node) storePacingHints(ctx context.Context) {
	isNear := func(x, y float64) bool { return max(x, y) < pacingHintsFactor*min(x, y) }
	for stored := n.budget.GetHints(); notify.Sleep(ctx, pacingHintsInterval) == nil; {
		hints, fs := n.budget.GetHints(), n.config.FS
		if maps.EqualFunc(hints, stored, isNear) {
			continue
		}
		if err := durablefs.WriteJSON(fs, fs.PathJoin(n.config.DataDirectory, pacingHintsFile), hints); err != nil {
			n.logger.Debug("cannot store the capacities of the devices", "file", pacingHintsFile, "error", err)
			continue
		}
		stored = hints
	}
}
