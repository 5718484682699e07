package replica

import "go.etcd.io/raft/v3/raftpb"

// emptyAppends holds, by follower, the latest append without entries that has not been sent. raft
// emits one for each commit and for most heartbeat responses, which doubles a busy group's messages.
// The next append supersedes it; otherwise it goes at the next tick or catalog command.
type emptyAppends map[uint64]*raftpb.Message

// tryDefer reports whether it has taken message.
func (e emptyAppends) tryDefer(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgApp {
		return false
	}
	if len(message.GetEntries()) > 0 {
		delete(e, message.GetTo())
		return false
	}
	e[message.GetTo()] = message
	return true
}

func (e emptyAppends) flush(send func(*raftpb.Message)) {
	for _, message := range e {
		send(message)
	}
	clear(e)
}
