package movetest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move"
)

const (
	// damageDirectoryVariable makes the test binary a child process, which runs a check in that directory.
	damageDirectoryVariable = "MOVETEST_DAMAGE_DIRECTORY"
	// The child prints damageMarker once it has damaged a file, and violationMarker before a failure.
	damageMarker, violationMarker = "movetest: damaged a file", "movetest: violation: "
	// maxSearchedBytes skips the rest of a large preallocated file.
	maxSearchedBytes = 16 << 20
	// readBackTimeout is how long a store has to claim, wrongly, that it has read its damaged files back.
	readBackTimeout = 2 * time.Second
)

// runWithDamage passes check a store, and a function that changes one bit of a value in the storage's files. It does
// so in a child process, because a host may exit when it meets damage.
func runWithDamage(f *fixture, check func(store *checkedStore, damageValue func())) {
	if f.directory = os.Getenv(damageDirectoryVariable); f.directory == "" {
		output, err := newChildCommand(f, damageDirectoryVariable+"="+f.t.TempDir()).CombinedOutput()
		if bytes.Contains(output, []byte(violationMarker)) || !bytes.Contains(output, []byte(damageMarker)) {
			failf("the child process failed its check: %w", errors.Join(err, errors.New(string(output))))
		}
		return
	}
	if err := captureFailure(func() {
		store, write := f.createStore(1, 0), &clusterpb.Write{}
		for number := range 250 {
			write.Mutations = append(write.Mutations,
				&messagepb.Mutation{Key: fmt.Appendf(nil, "%03d", number), Value: generateBytes(f.random, 500)})
		}
		store.applyWrites(write)
		requireSuccess(store.store.Flush(), "Flush")
		f.closeStorage()
		check(store, func() { damageFiles(f.directory, write.Mutations[125].Value[200:216]) })
	}); err != nil {
		fmt.Println(violationMarker, err)
	}
}

// damageFiles changes one bit of content in each file below directory that has it.
func damageFiles(directory string, content []byte) {
	requireSuccess(filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		data, err := io.ReadAll(io.LimitReader(file, maxSearchedBytes))
		if offset := bytes.Index(data, content); err == nil && offset >= 0 {
			_, err = file.WriteAt([]byte{content[0] ^ 1}, int64(offset))
			fmt.Println(damageMarker)
		}
		return err
	}), "damage a file")
}

// reopenAndReadRecords returns the records of store id, or the first error of the host.
func (f *fixture) reopenAndReadRecords(id uint64) (content records, err error) {
	err = captureFailure(func() {
		f.closeStorage()
		content = f.readRecords(f.openUncheckedStore(id))
	})
	return content, err
}

func checkDamageAtRestIsNotServed(f *fixture) {
	runWithDamage(f, func(store *checkedStore, damageValue func()) {
		damageValue()
		if content, err := f.reopenAndReadRecords(store.id); err == nil {
			content.requireEqual(store.expected.records, "damage to a closed store")
		}
	})
}

func checkDamageInUseIsNotServed(f *fixture) {
	runWithDamage(f, func(store *checkedStore, damageValue func()) {
		opened := f.openUncheckedStore(store.id)
		damageValue()
		var content records
		if captureFailure(func() { content = f.readRecords(opened) }) == nil {
			content.requireEqual(store.expected.records, "damage to an open store")
		}
	})
}

func checkReadBackFindsDamage(f *fixture) {
	runWithDamage(f, func(store *checkedStore, damageValue func()) {
		store = f.openStore(store.id, store.expected) // Its read fills the host's caches.
		damageValue()
		if !waitForReadBack(store.store) {
			return
		}
		content, err := f.reopenAndReadRecords(store.id)
		requireSuccess(err, "read a store that has reported its ReadBackIndex")
		content.requireEqual(store.expected.records, "a report of ReadBackIndex")
	})
}

// waitForReadBack reports whether store claims within readBackTimeout to have read its present content back.
func waitForReadBack(store move.Store) bool {
	index := store.GetState().AppliedIndex
	activated := &clusterpb.PartitionRecord{Incoming: &clusterpb.IncomingMove{ActivatedIndex: index}}
	for deadline := time.Now().Add(readBackTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		report := &clusterpb.StoreReport{Partition: activated}
		if store.FillReport(&clusterpb.WatchStoreRequest{}, report); report.ReadBackIndex >= index {
			return true
		}
	}
	return false
}
