package moves

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"reflect"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"

	"example.com/embedded/kv"
)

// failSystemCall makes each later system call of this process with that number return EIO.
func failSystemCall(t *testing.T, number uint32) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // It loads the number of the system call.
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jf: 1},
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

// requireIntactStoreAfterExit calls injectFault in a child process, which must exit with the recovery steps.
func requireIntactStoreAfterExit(t *testing.T, injectFault func(stores storage, writeRecord func() error)) {
	const directoryVariable = "MOVES_TEST_DIRECTORY"
	directory := os.Getenv(directoryVariable)
	isChild := directory != ""
	if !isChild {
		directory = t.TempDir()
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=1m")
		child.Env = append(os.Environ(), directoryVariable+"="+directory)
		if output, err := child.CombinedOutput(); err == nil || !bytes.Contains(output, []byte("start the node again")) {
			t.Errorf("the child process ended with %v, expected an exit with the recovery steps:\n%s", err, output)
		}
	}
	database, err := kv.OpenDatabase(directory)
	requireNoError(t, err)
	stores := newStorage(database, nil)
	opened, err := stores.OpenStore(1)
	requireNoError(t, err)
	if !isChild {
		if state := opened.GetState(); state.AppliedIndex != 1 {
			t.Errorf("the store has the state {%v}, expected the applied index 1", state)
		}
		requireNoError(t, database.Close())
		return
	}
	injectFault(stores, func() error {
		state := &clusterpb.StoreState{AppliedIndex: 1, Summary: &clusterpb.Summary{}, Coverage: keyrange.NewFull()}
		return opened.(*store).runMutation(state, func(m mutation) error { return m.writeRecords([]kv.Record{{Key: []byte("k")}}) })
	})
}

// The failed commit is visible. A retry would hash the new value as the previous one.
func TestFailedSyncEndsTheProcessAndLeavesTheStoreIntact(t *testing.T) {
	requireIntactStoreAfterExit(t, func(_ storage, writeRecord func() error) {
		failSystemCall(t, unix.SYS_MSYNC)
		t.Log(writeRecord(), writeRecord()) // The library retries a mutation after an error.
	})
}

// Badger would delete the flushed table, which the manifest lists.
func TestFailedSyncOfTheManifestLeavesTheStoreIntact(t *testing.T) {
	requireIntactStoreAfterExit(t, func(stores storage, writeRecord func() error) {
		requireNoError(t, writeRecord())
		failSystemCall(t, unix.SYS_FSYNC)
		t.Log(stores.prepareFiles())
	})
}

// The flush writes only the first byte of its record to the manifest. Badger would append the record of its retry.
func TestFailedWriteOfTheManifestLeavesTheStoreIntact(t *testing.T) {
	requireIntactStoreAfterExit(t, func(stores storage, writeRecord func() error) {
		requireNoError(t, writeRecord())
		manifestFile := reflect.ValueOf(stores.database).Elem().FieldByName("manifest").Elem().FieldByName("fp")
		file := (*os.File)(manifestFile.UnsafePointer())
		_, err := file.Write([]byte{0})
		requireNoError(t, errors.Join(err, file.Close()))
		t.Log(stores.database.Close())
	})
}
