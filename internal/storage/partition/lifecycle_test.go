package partition

import "github.com/porchester-graph/bulkmover/api/clusterpb"

// BeginMove applies a BeginIncoming command whose changes begin after startIndex of the exporting group.
func (s *Store) BeginMove(index, startIndex uint64) error {
	begin := &clusterpb.BeginIncoming{StartIndex: startIndex}
	return s.ApplyCommand(index, &clusterpb.Command{Kind: &clusterpb.Command_BeginIncoming{BeginIncoming: begin}}, nil)
}
