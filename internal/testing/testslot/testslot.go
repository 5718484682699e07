// Package testslot bounds the load of all test processes that share a machine's cores, so that "go test ./..." can run
// its packages in parallel.
//
// A slot stands for about two cores. A test that starts nodes holds one, a package of CPU-bound tests holds several,
// and a test that measures delays runs while no other holds any. Slots are file locks, so a killed process frees its own.
//
// No caller waits for a slot while it holds one, which excludes deadlocks. A test must therefore call t.Parallel
// before Acquire, and a test that holds a slot must have no parallel subtests.
package testslot

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// durationLogVariable names a file that receives the seconds for which each test or package held its slots. The
// times that go test prints include the wait for them.
const durationLogVariable = "BULKMOVER_TEST_DURATION_LOG"

// packageHolderVariable tells a child of a test binary, such as a fuzz worker, that its parent holds the slots.
const packageHolderVariable = "BULKMOVER_TEST_HOLDS_SLOTS"

var (
	machine = newMachinePool()
	// holders has the name of each test that holds slots, and "" while RunPackage does.
	holders sync.Map
)

// Acquire waits for one slot, and holds it until t ends. It does nothing if t, an ancestor or the package holds one.
func Acquire(t testing.TB) {
	t.Helper()
	AcquireCount(t, 1)
}

// AcquireCount is Acquire for a test that needs slotCount slots. A smaller machine gives it all that it has.
func AcquireCount(t testing.TB, slotCount int) {
	t.Helper()
	if !isCovered(t.Name()) {
		holdUntilCleanup(t, func() (func(), error) { return machine.acquireSlots(slotCount) })
	}
}

// RunAlone marks a test that measures delays. It makes t parallel, waits until no test holds a slot, and keeps the
// others from getting one until t ends. It yields to waiting tests, so it usually runs last.
func RunAlone(t *testing.T) {
	t.Helper()
	if isCovered(t.Name()) {
		t.Fatal("RunAlone would wait for a slot that the test, an ancestor or RunPackage holds")
	}
	t.Parallel()
	holdUntilCleanup(t, machine.acquireExclusive)
}

// RunPackage replaces m.Run in a package of CPU-bound tests. It holds slotCount slots, and runs at most two tests
// at once for each.
func RunPackage(m *testing.M, slotCount int) {
	flag.Parse()
	if os.Getenv(packageHolderVariable) == "" {
		parallelCount := min(flag.Lookup("test.parallel").Value.(flag.Getter).Get().(int), coresPerSlot*slotCount)
		release, err := machine.acquireSlots(slotCount)
		if err = errors.Join(err, flag.Set("test.parallel", strconv.Itoa(parallelCount)),
			os.Setenv(packageHolderVariable, "1")); err != nil {
			panic(err)
		}
		defer release()
		defer logDuration("(all tests)", time.Now())
	}
	holders.Store("", true)
	m.Run()
}

func holdUntilCleanup(t testing.TB, acquire func() (release func(), err error)) {
	t.Helper()
	release, err := acquire()
	if err != nil {
		t.Fatalf("acquire a test slot: %v", err)
	}
	holders.Store(t.Name(), true)
	acquiredAt := time.Now()
	t.Cleanup(func() {
		holders.Delete(t.Name())
		release()
		logDuration(t.Name(), acquiredAt)
	})
}

// isCovered reports whether the test, an ancestor or the package holds slots.
func isCovered(testName string) bool {
	for ; ; testName = testName[:max(0, strings.LastIndex(testName, "/"))] {
		if _, isHolder := holders.Load(testName); isHolder || testName == "" {
			return isHolder
		}
	}
}

func logDuration(name string, acquiredAt time.Time) {
	// The open fails if the variable is not set.
	if file, err := os.OpenFile(os.Getenv(durationLogVariable), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644); err == nil {
		defer file.Close()
		fmt.Fprintf(file, "%6.1f s  %s %s\n", time.Since(acquiredAt).Seconds(), filepath.Base(os.Args[0]), name)
	}
}
