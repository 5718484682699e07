package benchmark

import (
	"cmp"
	"path/filepath"
	"runtime"

	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

// Machine describes where a local cluster ran.
type Machine struct {
	// CoreCount is shared by the generator and all nodes, each of which uses at most NodeCoreCount.
	CoreCount     int    `json:"core_count"`
	NodeCoreCount int    `json:"node_core_count"`
	Directory     string `json:"directory"`
	IsInMemory    bool   `json:"files_in_memory"`
}

// describeMachine returns nil for an existing cluster.
func (e *environment) describeMachine() *Machine {
	if !e.config.isLocal() {
		return nil
	}
	return &Machine{
		CoreCount:     runtime.NumCPU(),
		NodeCoreCount: cmp.Or(faultinject.GetLimits(e.config.Profile).CoreCount, runtime.NumCPU()),
		Directory:     filepath.Dir(e.directory), IsInMemory: isInMemory(e.directory),
	}
}

func (b *textBuilder) addMachine(m *Machine) {
	if m == nil {
		b.addLine("an existing cluster: the profile sets no limit, and the caches were not emptied")
		return
	}
	location := "on a disk"
	if m.IsInMemory {
		location = "in memory (a profile charges the reads that would miss a page cache)"
	}
	b.addLine("one machine of %d cores, at most %d per node; the files were in %q, %s",
		m.CoreCount, m.NodeCoreCount, m.Directory, location)
}
