package control

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// faultKind is what happens at one step. A step is a Store.Write or a Propose at a data group.
type faultKind string

const (
	noFault faultKind = ""
	// The step fails with an unknown outcome, and is lost, applied at once, or applied later.
	faultLost    faultKind = "lost"
	faultApplied faultKind = "applied"
	faultDelayed faultKind = "delayed"
	// The control leader changes just before or just after the step takes effect.
	faultLeaderChangeBefore faultKind = "leader_change_before"
	faultLeaderChangeAfter  faultKind = "leader_change_after"
)

var errInjected = errors.New("injected failure")

// memoryLog is the state that the control nodes share. Node term%2 leads in each term.
type memoryLog struct {
	mutex   sync.Mutex
	term    uint64
	records map[string][]byte
	members *clusterpb.GroupAddress
	// delayedMutations is an uncommitted write, which commits with the next one.
	delayedMutations []*bulkmoverpb.Mutation
	// staleTerm, if not 0, is a past term whose leader still reports that it leads.
	staleTerm       uint64
	writeCount      int
	unprovenStartID uint64
	// isDiskFull makes every write fail with a refusal.
	isDiskFull bool
	// clusterVersion is that of the control group's catalog; 0 selects the highest.
	clusterVersion uint32

	// faultKind fires when stepCount reaches faultStep.
	stepCount, faultStep int
	faultKind            faultKind
}

func (l *memoryLog) runLocked(action func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	action()
}

func (l *memoryLog) changeLeader() { l.runLocked(func() { l.term++ }) }

func (l *memoryLog) getWriteCount() (count int) {
	l.runLocked(func() { count = l.writeCount })
	return count
}

// beginStep returns the fault of the next step.
func (l *memoryLog) beginStep() (kind faultKind) {
	l.runLocked(func() {
		if l.stepCount++; l.stepCount == l.faultStep {
			kind = l.faultKind
		}
		if kind == faultLeaderChangeBefore {
			l.term++
		}
	})
	return kind
}

// memoryStore is one control node's Store.
type memoryStore struct {
	*memoryLog
	nodeIndex uint64
}

func (s memoryStore) GetLeaderTerm() (uint64, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.staleTerm != 0 && s.staleTerm%2 == s.nodeIndex {
		return s.staleTerm, true
	}
	return s.term, s.term%2 == s.nodeIndex
}

func (s memoryStore) GetUnprovenStartID() (id uint64) {
	s.runLocked(func() { id = s.unprovenStartID })
	return id
}

func (memoryStore) GetIncarnation() uint64 { return 1 }

func (s memoryStore) GetClusterVersion() (version uint32) {
	s.runLocked(func() { version = cmp.Or(s.clusterVersion, clusterpb.MaxClusterVersion) })
	return version
}

func (s memoryStore) GetJoinedMembers() *clusterpb.GroupAddress { return s.GetMembers() }

func (s memoryStore) GetMembers() (members *clusterpb.GroupAddress) {
	s.runLocked(func() { members = s.members })
	return members
}

func (s memoryStore) NewNotLeaderError() error {
	return bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_NOT_LEADER, &bulkmoverpb.Route{}, "not the control leader")
}

func (s memoryStore) Confirm(_ context.Context, term uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if term != s.term {
		return s.NewNotLeaderError()
	}
	return nil
}

func (s memoryStore) Load(_ context.Context, term uint64, visit func(key, value []byte) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if term != s.term {
		return s.NewNotLeaderError()
	}
	for _, key := range slices.Sorted(maps.Keys(s.records)) {
		if err := visit([]byte(key), s.records[key]); err != nil {
			return err
		}
	}
	return nil
}

func (s memoryStore) Write(_ context.Context, term uint64, mutations []*bulkmoverpb.Mutation) error {
	if err := bulkmoverpb.ValidateMutations(mutations); err != nil {
		return err
	}
	fault := s.beginStep()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case term != s.term:
		return s.NewNotLeaderError()
	case s.isDiskFull:
		return newOverloaded("the disk is full")
	case fault == faultLost:
		return errInjected
	case fault == faultDelayed:
		s.delayedMutations = mutations
		return errInjected
	}
	for _, mutation := range slices.Concat(s.delayedMutations, mutations) {
		if mutation.Delete {
			delete(s.records, string(mutation.Key))
		} else {
			s.records[string(mutation.Key)] = mutation.Value
		}
	}
	s.delayedMutations = nil
	s.writeCount++
	if fault == faultLeaderChangeAfter {
		s.term++
	}
	if fault == faultApplied || fault == faultLeaderChangeAfter {
		return errInjected
	}
	return nil
}
