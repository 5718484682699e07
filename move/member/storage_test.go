package member_test

import (
	"math"
	"path/filepath"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/member"
)

func TestDiskIsLowWithinItsReserve(t *testing.T) {
	directory := t.TempDir()
	for disk, isLow := range map[member.Disk]bool{
		{Directory: directory}:                                false,
		{Directory: directory, ReservedBytes: math.MaxUint64}: true,
		{Directory: filepath.Join(directory, "missing")}:      true,
	} {
		report := &clusterpb.StoreReport{}
		disk.FillDiskReport(report)
		err := disk.CheckSpaceForStaging(clusterpb.Priority_PRIORITY_MOVE)
		if report.DiskLow != isLow || (report.AvailableDiskBytes == 0) != isLow || (err != nil) != isLow {
			t.Errorf("%+v has the report {%v} and the error %v; expected low: %t", disk, report, err, isLow)
		}
	}
}
