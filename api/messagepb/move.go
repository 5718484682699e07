package messagepb

import "strings"

// IsLagging reports whether the replica is live and has not applied every command of the move.
func (r *MoveProgress_Replica) IsLagging() bool { return r.GetLive() && !r.GetCurrent() }

// FormatName returns the state as commands and metrics spell it, such as "catching_up".
func (s MoveState) FormatName() string {
	return strings.ToLower(strings.TrimPrefix(s.String(), "MOVE_STATE_"))
}

// GetFraction returns copiedBytes as a fraction of TotalBytes, in [0, 1].
func (p *MoveProgress) GetFraction(copiedBytes uint64) float64 {
	if p.GetTotalBytes() > 0 {
		return min(float64(copiedBytes)/float64(p.TotalBytes), 1)
	}
	if p.GetState() == MoveState_MOVE_STATE_COMPLETED || p.GetState() == MoveState_MOVE_STATE_READY {
		return 1
	}
	return 0
}

// EstimateTimeLeftMs returns the time to copy the rest at the present rate, or 0 if it is unknown.
func (p *MoveProgress) EstimateTimeLeftMs() uint64 {
	isCopying := p.GetState() == MoveState_MOVE_STATE_COPYING ||
		p.GetState() == MoveState_MOVE_STATE_CATCHING_UP && p.SendsOnlyChanges
	netRate := p.GetRate() - p.GetTotalGrowthRate()
	if !isCopying || netRate < 1 || p.TotalBytes <= p.CopiedBytes {
		return 0
	}
	return uint64(float64(p.TotalBytes-p.CopiedBytes) / netRate * 1000)
}

// MaxUnflushedBytes bounds the writes that a partition holds in memory, which its stored_bytes omits.
const MaxUnflushedBytes = 256 << 20

// GetRequiredDiskBytes returns the space that each destination replica needs to receive a partition.
// It takes the lower of two upper bounds. The files and the unflushed writes include overwritten records, which
// are not sent; logicalBytes ignores compression.
func GetRequiredDiskBytes(storedBytes, logicalBytes, keyCount uint64) uint64 {
	const recordOverheadBytes = 12
	sentBytes := min(storedBytes+MaxUnflushedBytes, logicalBytes+keyCount*recordOverheadBytes)
	return sentBytes + sentBytes/10
}
