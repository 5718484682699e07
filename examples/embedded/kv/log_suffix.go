package kv

import (
	"errors"
	"sync"

	"github.com/hashicorp/raft"
)

// After a power loss, a leader must have every entry that any member reports. The member with the longest log may be
// too damaged to start Raft, so the others first copy the entries that they lack. That has the effect of a delayed
// append from the leader that created them.

// maxSuffixBytes and maxSuffixEntries end one response.
const maxSuffixBytes, maxSuffixEntries = 4 << 20, 1024

// readSuffix returns the first entries after previous, or none unless the log has previous. Raft must not be running.
func (s LogStore) readSuffix(previous, snapshot logPosition) (entries []*raft.Log, err error) {
	if previous.Index <= snapshot.Index && previous != snapshot { // See discardUnconfirmedEntries.
		return nil, nil
	}
	if previous != snapshot {
		var entry raft.Log
		if err = s.GetLog(previous.Index, &entry); err == nil && entry.Term != previous.Term {
			return nil, nil
		}
	}
	for index, sizeBytes := previous.Index+1, 0; err == nil && sizeBytes < maxSuffixBytes && len(entries) < maxSuffixEntries; index++ {
		entry := &raft.Log{}
		if err = s.GetLog(index, entry); err == nil && entry.Term < previous.Term { // It conflicts with the snapshot.
			break
		} else if err == nil {
			entries, sizeBytes = append(entries, entry), sizeBytes+len(entry.Data)
		}
	}
	if errors.Is(err, raft.ErrLogNotFound) {
		return entries, nil
	}
	return entries, err
}

// logSuffix answers a request for the entries after a position.
type logSuffix struct {
	Suffix []*raft.Log
	// LastTerm is that of the last entry of the log that Suffix is from. It is 0 if that log can supply nothing before
	// the position either.
	LastTerm uint64
}

// suffixCopier exchanges entries with the peers until Raft starts.
type suffixCopier struct {
	node      *Node
	transport *guardedTransport
	snapshot  logPosition
	// mutex keeps a response from mixing replaced and new entries. Only replaceSuffix changes last, the end of the log.
	mutex sync.Mutex
	last  logPosition
}

func (c *suffixCopier) serveSuffix(previous logPosition) (answer logSuffix, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if answer.Suffix, err = c.node.Log.readSuffix(previous, c.snapshot); len(answer.Suffix) > 0 || previous.Index > c.snapshot.Index {
		answer.LastTerm = c.last.Term
	}
	return answer, err
}

// copySuffixes takes the entries that the log lacks from each peer, and returns the new end. If that fails, the vote
// floor makes the node wait for a leader instead.
func (c *suffixCopier) copySuffixes() (logPosition, error) {
	for _, member := range c.node.Config.Members {
		for member.ID != c.node.Config.Self.ID && c.last.isBefore(c.node.Log.marker.getState().Last) {
			entries := c.fetchSuffix(member)
			if len(entries) == 0 {
				break
			}
			if err := c.replaceSuffix(entries); err != nil {
				return c.last, err
			}
		}
	}
	return c.last, nil
}

// fetchSuffix returns entries of member that follow the end of the log, or that begin with a conflict. As in Raft, an
// entry is replaced only if it conflicts with the log of a later leader, which has every entry that can be committed.
func (c *suffixCopier) fetchSuffix(member Member) []*raft.Log {
	var replaced logPosition // It follows previous in this log.
	for previous := c.last; ; {
		state, err := c.transport.requestState(member.GetRaftServer(), previous)
		if err != nil || state.GroupIdentity != c.transport.identity.Load().GroupIdentity {
			return nil
		}
		isLater := state.LastTerm > c.last.Term
		if len(state.Suffix) > 0 && (previous == c.last || isLater && state.Suffix[0].Term != replaced.Term) {
			return state.Suffix
		}
		if !isLater || previous.Index <= max(c.snapshot.Index, 1) {
			return nil
		}
		if replaced, previous = previous, c.snapshot; replaced.Index-1 > c.snapshot.Index {
			var entry raft.Log
			if c.node.Log.GetLog(replaced.Index-1, &entry) != nil {
				return nil
			}
			previous = logPosition{entry.Term, entry.Index}
		}
	}
}

// replaceSuffix makes entries the end of the log.
func (c *suffixCopier) replaceSuffix(entries []*raft.Log) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entries[0].Index <= c.last.Index {
		if err := c.node.Log.DeleteRange(entries[0].Index, c.last.Index); err != nil {
			return err
		}
	}
	if err := c.node.Log.StoreLogs(entries); err != nil {
		return err
	}
	c.last = logPosition{entries[len(entries)-1].Term, entries[len(entries)-1].Index}
	return nil
}
