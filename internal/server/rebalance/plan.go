package rebalance

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/strictjson"
)

const (
	// Version 1 is also read. It has no creation_id.
	planFormatVersion = 2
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
	// Splits is empty unless a Range.IsSplittable.
	Splits []Split `json:"-"`
}

// Move is one proposed move.
type Move struct {
	// Partition is the name of a range if the partition is split. Range then describes that for the reader.
	Partition string `json:"partition"`
	Range     string `json:"range,omitempty"`
	// CreationID tells the measured partition from a later one of the same name.
	CreationID uint64 `json:"creation_id"`
	// Epoch shows whether the partition has moved since. It is 0 in the plans of earlier releases.
	Epoch            uint64  `json:"epoch"`
	SourceGroup      uint64  `json:"source_group"`
	DestinationGroup uint64  `json:"destination_group"`
	Load             float64 `json:"load"`
	LogicalBytes     uint64  `json:"logical_bytes"`
	// Reason is set only for the metric All. It has the form "group 3 is draining".
	Reason string `json:"reason,omitempty"`

	usedCores float64
	bounds    *bulkmoverpb.RangeBounds
}

// GetBounds returns nil if the partition is not split, or the plan was read from a file.
func (m Move) GetBounds() *bulkmoverpb.RangeBounds { return m.bounds }

// NewMove returns the move of moved, which is a range or a partition that is not split, without its load.
func NewMove(moved *bulkmoverpb.Partition, sourceID, destinationID uint64) Move {
	move := Move{
		Partition: moved.Name, CreationID: moved.CreationId, Epoch: moved.Epoch,
		SourceGroup: sourceID, DestinationGroup: destinationID, LogicalBytes: moved.LogicalBytes,
	}
	if moved.Bounds != nil {
		move.Range, move.bounds = moved.Bounds.Format(), moved.Bounds
	}
	return move
}

// NewRequest returns the request that starts m, and is refused if the partition has changed since the plan.
func (m Move) NewRequest(options *bulkmoverpb.MoveOptions) *bulkmoverpb.StartMoveRequest {
	return &bulkmoverpb.StartMoveRequest{
		Partition: m.Partition, DestinationGroup: m.DestinationGroup, Options: options,
		ExpectedCreationId: m.CreationID, ExpectedSourceGroup: m.SourceGroup, ExpectedEpoch: m.Epoch,
	}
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
	err = strictjson.Unmarshal(data, plan)
	// The version is the first field, so a later format is named as such in spite of its unknown fields.
	if version := plan.FormatVersion; version > planFormatVersion || version < 1 && err == nil {
		return nil, fmt.Errorf("the plan has format_version %d; this binary reads versions 1 to %d",
			version, planFormatVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("expected the JSON of 'rebalance plan --output' or '--json': %w", err)
	}
	if err := plan.checkFields(); err != nil {
		return nil, err
	}
	return plan, nil
}

// checkFields refuses a plan that lacks a field that Start needs, or that moves a partition twice.
func (p *Plan) checkFields() error {
	if p.ID == "" {
		return errors.New("the plan has no id")
	}
	if p.Moves == nil {
		return errors.New(`the plan has no "moves"; a plan that moves nothing has an empty list`)
	}
	isListed := map[string]bool{}
	for _, move := range p.Moves {
		switch {
		case isListed[move.Partition]:
			return fmt.Errorf("the plan moves partition %q twice", move.Partition)
		case move.SourceGroup == 0 || move.DestinationGroup == 0:
			return fmt.Errorf("the move of partition %q needs a source_group and a destination_group", move.Partition)
		case move.CreationID == 0 && p.FormatVersion > 1:
			return fmt.Errorf("the move of partition %q has no creation_id; 'partition show --json' prints it",
				move.Partition)
		}
		isListed[move.Partition] = true
	}
	return nil
}

// NewRequest is Move.NewRequest, with the request ID that planned has in this plan.
func (p *Plan) NewRequest(planned Move, options *bulkmoverpb.MoveOptions) *bulkmoverpb.StartMoveRequest {
	request := planned.NewRequest(options)
	request.RequestId = p.ID + "/" + planned.Partition
	return request
}

// Start checks every move of the plan with a dry run, and then starts them. A repeated call returns the
// moves that an earlier one started. After an error it returns those that are started.
func (p *Plan) Start(
	ctx context.Context, admin bulkmoverpb.AdminClient, options *bulkmoverpb.MoveOptions,
) ([]*bulkmoverpb.Move, error) {
	cluster, err := admin.GetStatus(ctx, &bulkmoverpb.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	isDraining := map[uint64]bool{}
	for _, group := range cluster.Groups {
		isDraining[group.Id] = group.Draining
	}
	requests := make([]*bulkmoverpb.StartMoveRequest, len(p.Moves))
	for index, planned := range p.Moves {
		requests[index] = p.NewRequest(planned, options)
		check := proto.CloneOf(requests[index])
		check.DryRun = true
		checked, err := admin.StartMove(ctx, check)
		if err == nil && checked.Id == 0 && isDraining[planned.DestinationGroup] {
			err = fmt.Errorf("group %d is draining", planned.DestinationGroup)
		}
		if err != nil {
			return nil, &StartError{planned, fmt.Errorf("no move was started, because partition %q cannot move: %w", planned.Partition, err)}
		}
	}
	var started []*bulkmoverpb.Move
	for index, request := range requests {
		move, err := admin.StartMove(ctx, request)
		if err != nil {
			return started, &StartError{p.Moves[index], fmt.Errorf("%d of %d moves were started; the move of partition %q failed: %w",
				len(started), len(requests), request.Partition, err)}
		}
		started = append(started, move)
	}
	return started, nil
}

// StartError is the failure of one move of a plan.
type StartError struct {
	move Move
	error
}

func (e *StartError) Unwrap() error { return e.error }

// IsRangeChanged reports whether the move was refused, and its partition no longer has the planned range, as after a
// merge or a split. A new plan can then succeed.
func (e *StartError) IsRangeChanged(ctx context.Context, admin bulkmoverpb.AdminClient) bool {
	if refusal := bulkmoverpb.GetRefusal(e.error); refusal == nil || refusal.IsRetryable() {
		return false
	}
	partition, err := admin.GetPartition(ctx, &bulkmoverpb.PartitionRequest{Name: messagepb.GetPartitionName(e.move.Partition)})
	return err == nil && partition.CreationId == e.move.CreationID &&
		!slices.ContainsFunc(messagepb.FlattenRanges(partition), func(part *bulkmoverpb.Partition) bool {
			return part.Name == e.move.Partition && part.Epoch == e.move.Epoch
		})
}
