package resources

import (
	"os"
	"regexp"
	"strconv"
	"testing"
)

func TestDescriptorTableIsPreallocated(t *testing.T) {
	const descriptorLimit = 1024
	PreallocateDescriptorTable(descriptorLimit)
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	size, err := strconv.Atoi(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1]))
	if err != nil || size < descriptorLimit {
		t.Errorf("the table has %d descriptors, with error %v; expected at least %d", size, err, descriptorLimit)
	}
}
