package moves

import (
	"bytes"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"

	"example.com/embedded/kv"
)

// failEverySync makes each later msync of this process return EIO.
func failEverySync(t *testing.T) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // It loads the number of the system call.
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_MSYNC, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EIO)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	runtime.LockOSThread() // The first call applies to one thread, from which the second copies it to all.
	requireNoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(program)))
	if errno != 0 {
		t.Fatalf("seccomp: %v", errno)
	}
}

// The failed commit is visible. A retry would hash the new value as the previous one.
func TestFailedSyncEndsTheProcessAndLeavesTheStoreIntact(t *testing.T) {
	const directoryVariable = "MOVES_TEST_DIRECTORY"
	directory := os.Getenv(directoryVariable)
	isChild := directory != ""
	if !isChild {
		directory = t.TempDir()
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), directoryVariable+"="+directory)
		if output, err := child.CombinedOutput(); err == nil || !bytes.Contains(output, []byte("start the node again")) {
			t.Errorf("the child process ended with %v, expected an exit with the recovery steps:\n%s", err, output)
		}
	}
	database, err := kv.OpenDatabase(directory)
	requireNoError(t, err)
	opened, err := newStorage(database, nil).OpenStore(1)
	requireNoError(t, err)
	if !isChild {
		requireNoError(t, database.Close())
		return
	}
	failEverySync(t)
	for range 2 { // The library retries a mutation after an error.
		state := &clusterpb.StoreState{AppliedIndex: 1, Summary: &clusterpb.Summary{}, Coverage: keyrange.NewFull()}
		t.Log(opened.(*store).runMutation(state, func(m mutation) error { return m.writeRecords([]kv.Record{{Key: []byte("k")}}) }))
	}
}
