package balance

import (
	"slices"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

func TestCopyRateCountsOverlappingMovesOnceAndNoGap(t *testing.T) {
	var moves []*bulkmoverpb.Move
	for _, times := range [][2]int64{{1000, 4000}, {2000, 3000}, {3000, 5000}, {9000, 0}} {
		moves = append(moves, &bulkmoverpb.Move{CreatedUnixMs: times[0], EndedUnixMs: times[1], Progress: &bulkmoverpb.MoveProgress{TotalBytes: 500}})
	}
	report := &Report{}
	if report.summarizeMoves(moves, time.UnixMilli(10_000)); report.MovedBytes != 2000 || report.CopyRate != 400 {
		t.Errorf("the report has %d bytes at %v B/s; expected 2000 in 5 s", report.MovedBytes, report.CopyRate)
	}
}

func TestOfferedLoadOfASplitPartitionFollowsItsKeys(t *testing.T) {
	sent := &partition{Model: &workload.Model{Dataset: &workload.Dataset{Partition: "p"}}, rate: 50}
	sent.setFactor(2)
	listed := &bulkmoverpb.Partition{Name: "p", KeyCount: 40, Ranges: []*bulkmoverpb.Partition{{Group: 1, KeyCount: 10}, {Group: 3, KeyCount: 30}}}
	rates := (&run{partitions: []*partition{sent}}).sumOfferedRates([]*bulkmoverpb.Partition{listed}, 3)
	if expected := []float64{25, 0, 75}; !slices.Equal(rates, expected) {
		t.Errorf("the groups are offered %v requests/s; expected %v", rates, expected)
	}
}

func TestHeatedGroupHasFourTimesTheMeanLoad(t *testing.T) {
	r := &run{Config: Config{GroupCount: 8, PartitionCount: 1, GroupRate: 100}, report: &Report{}, partitions: []*partition{{rate: 100, bytes: 1000}}}
	r.heatGroup()
	rate := 100 * r.partitions[0].getFactor(time.Time{})
	if ratio := rate / ((rate + 700) / 8); ratio != 4 || r.report.NecessaryBytes != 750 {
		t.Errorf("the group has %v times the mean load, and %d bytes are necessary; expected 4 and 750", ratio, r.report.NecessaryBytes)
	}
}
