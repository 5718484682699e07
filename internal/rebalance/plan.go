package rebalance

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	planFormatVersion = 1
	maxPlanBytes      = 16 << 20
)

// Plan is a list of moves and their projected effect. Its JSON is the plan file.
type Plan struct {
	FormatVersion int `json:"format_version"`
	// ID is random. It makes the request IDs of the moves, so a plan starts each move only once.
	ID     string            `json:"id"`
	Metric Metric            `json:"metric"`
	Moves  []Move            `json:"moves"`
	Groups []GroupProjection `json:"groups"`
	// Notes say why a group stays above the mean.
	Notes []string `json:"notes"`
}

// Move is one proposed move.
type Move struct {
	Partition        string  `json:"partition"`
	SourceGroup      uint64  `json:"source_group"`
	DestinationGroup uint64  `json:"destination_group"`
	Load             float64 `json:"load"`
	LogicalBytes     uint64  `json:"logical_bytes"`
}

// GroupProjection is a group before and after the plan. Both count the open moves as completed.
type GroupProjection struct {
	ID     uint64     `json:"id"`
	Before GroupState `json:"before"`
	After  GroupState `json:"after"`
}

// GroupState is the sum over a group's partitions.
type GroupState struct {
	Load           float64 `json:"load"`
	LogicalBytes   uint64  `json:"logical_bytes"`
	PartitionCount int     `json:"partition_count"`
}

// ReadPlan decodes a plan file.
func ReadPlan(input io.Reader) (*Plan, error) {
	data, err := io.ReadAll(io.LimitReader(input, maxPlanBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxPlanBytes {
		return nil, fmt.Errorf("the plan exceeds the limit of %d bytes", maxPlanBytes)
	}
	plan := &Plan{}
	switch err := json.Unmarshal(bytes.TrimPrefix(data, []byte("\uFEFF")), plan); {
	case err != nil:
		return nil, fmt.Errorf("expected the JSON of 'rebalance plan --output' or '--json': %w", err)
	case plan.FormatVersion != planFormatVersion:
		return nil, fmt.Errorf("the plan has format_version %d; this binary reads version %d", plan.FormatVersion, planFormatVersion)
	case plan.ID == "":
		return nil, errors.New("the plan has no id")
	}
	isListed := map[string]bool{}
	for _, move := range plan.Moves {
		if isListed[move.Partition] {
			return nil, fmt.Errorf("the plan moves partition %q twice", move.Partition)
		}
		isListed[move.Partition] = true
	}
	return plan, nil
}

// Start checks every move of the plan with a dry run, and then starts them. A repeated call returns the
// moves that an earlier one started. After an error it returns those that are started.
func (p *Plan) Start(ctx context.Context, admin bulkmoverpb.AdminClient, options *bulkmoverpb.MoveOptions) ([]*bulkmoverpb.Move, error) {
	requests := make([]*bulkmoverpb.StartMoveRequest, len(p.Moves))
	for index, planned := range p.Moves {
		requests[index] = &bulkmoverpb.StartMoveRequest{
			Partition: planned.Partition, DestinationGroup: planned.DestinationGroup, Options: options, RequestId: p.ID + "/" + planned.Partition,
		}
		check := proto.CloneOf(requests[index])
		check.DryRun = true
		move, err := admin.StartMove(ctx, check)
		if err == nil && move.SourceGroup != planned.SourceGroup {
			err = fmt.Errorf("it is in group %d, and the plan expects group %d; make a new plan", move.SourceGroup, planned.SourceGroup)
		}
		if err != nil {
			return nil, fmt.Errorf("no move was started, because partition %q cannot move: %w", planned.Partition, err)
		}
	}
	var started []*bulkmoverpb.Move
	for _, request := range requests {
		move, err := admin.StartMove(ctx, request)
		if err != nil {
			return started, fmt.Errorf("%d of %d moves were started; the move of partition %q failed: %w", len(started), len(requests), request.Partition, err)
		}
		started = append(started, move)
	}
	return started, nil
}
