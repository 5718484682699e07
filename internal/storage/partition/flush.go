package partition

import (
	"fmt"
)

// Flush makes every mutation that has returned durable. If it fails, the store keeps the data in
// memory and retries in the background.
func (s *Store) Flush() error {
	if err := s.acquire(); err != nil {
		return err
	}
	defer s.release()
	return s.flushDatabase()
}

func (s *Store) flushDatabase() error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	if state := s.GetState(); s.sequence.Load() == s.flushedSequence {
		s.durableIndex.Store(state.AppliedIndex)
		return nil
	}
	return s.flushLocked(func() error { return nil })
}

// flushLocked calls prepare, flushes the memtables even if they are empty, and waits for that.
func (s *Store) flushLocked(prepare func() error) error {
	// The state is read first, so sequence accounts for the update that published it.
	state := s.GetState()
	sequence := s.sequence.Load()
	// Each request adds a memtable, so none is made while an earlier one keeps failing.
	s.discardFlushError()
	err := s.waitForFlush()
	if err == nil {
		err = prepare()
	}
	if err == nil {
		s.discardFlushError()
		s.pendingFlush, err = s.database.AsyncFlush()
	}
	if err == nil {
		err = s.waitForFlush()
	}
	if err != nil {
		return fmt.Errorf("flush store %s: %w", s.directory, err)
	}
	s.flushedSequence = sequence &^ 1 // An odd sequence means an update in progress, which the flush may lack.
	s.durableIndex.Store(state.AppliedIndex)
	return nil
}

// markCurrentStateDurable records that the memtables are empty. Only the mutator may call it.
func (s *Store) markCurrentStateDurable() {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	s.flushedSequence = s.sequence.Load()
	s.durableIndex.Store(s.GetState().AppliedIndex)
}

// waitForFlush returns when pendingFlush has succeeded, or after its next failed attempt.
func (s *Store) waitForFlush() error {
	if s.pendingFlush == nil {
		return nil
	}
	select {
	case <-s.pendingFlush:
		s.pendingFlush = nil
		return nil
	case err := <-s.flushErrors:
		return err
	}
}

// discardFlushError drops the error of an attempt that ended before this call.
func (s *Store) discardFlushError() {
	select {
	case <-s.flushErrors: //nolint:errcheck // The error is stale.
	default:
	}
}
