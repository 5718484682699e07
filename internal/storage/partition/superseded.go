package partition

import (
	"errors"
	"fmt"

	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// supersededView is a view that closes its store.
type supersededView struct{ *View }

func (v supersededView) Close() {
	v.View.Close()
	_ = v.store.Close() // The store has written nothing.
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
