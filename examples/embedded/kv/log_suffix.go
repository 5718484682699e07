package kv

import (
	"errors"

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

// copySuffixes appends the peers' entries after last, which is the end of the log, and returns the new end.
func (n *Node) copySuffixes(transport *guardedTransport, last logPosition) (logPosition, error) {
	for _, member := range n.Config.Members {
		for member.ID != n.Config.Self.ID && last.isBefore(n.Log.marker.getState().Last) {
			state, err := transport.requestState(member.GetRaftServer(), last)
			if err != nil || len(state.Suffix) == 0 { // The vote floor makes the node wait for a leader instead.
				break
			}
			if err := n.Log.StoreLogs(state.Suffix); err != nil {
				return last, err
			}
			entry := state.Suffix[len(state.Suffix)-1]
			last = logPosition{entry.Term, entry.Index}
		}
	}
	return last, nil
}
