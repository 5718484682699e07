package partition

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// supersededView is a view that closes its store.
type supersededView struct{ *View }

func (v supersededView) Close() {
	v.View.Close()
	_ = v.store.Close() // The store has written nothing.
}

// ExportChanges returns a batch with only the write results after request.ResultsFrom, up to the first that is unreadable.
func (v supersededView) ExportChanges(
	ctx context.Context, request *clusterpb.ExportRequest_Changes, _ int, pacer pacing.Pacer,
) (*clusterpb.ChangeBatch, *move.Buffer, error) {
	meter, batch := &pacingMeter{ctx: ctx, pacer: pacer}, &clusterpb.ChangeBatch{ResultsFrom: request.ResultsFrom}
	// Only the state, which the view lacks, has the end of the results.
	segment, err := v.exportResults(request.ResultsFrom, math.MaxUint64, meter)
	if err != nil {
		return nil, nil, err
	}
	buffer, err := v.buildChangeFile(batch, segment, nil, 0, meter)
	return batch, buffer, err
}

// OpenSupersededView implements move.SupersededReader. It does not read the store's state, which may be damaged.
func (d Directory) OpenSupersededView(id uint64) (move.View, error) {
	s := newStore(d.Engine, d.getStorePath(id)+SupersededSuffix)
	s.isReadOnly = true
	state := newEmptyState()
	state.Coverage = keyrange.NewFull()
	s.state.Store(state)
	if err := s.openDatabase(); isResourceError(err) {
		return nil, fmt.Errorf("open store %s: %w", s.directory, err)
	} else if err != nil {
		s.logger.Warn("the superseded store cannot be opened; its table files are read instead", "error", err.Error())
		return tableFilesView{s}, nil
	}
	view, err := s.NewExportView()
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	view.OmitDamage()
	return supersededView{view}, nil
}
