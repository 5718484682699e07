package move_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/digest"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// splitLog is a log in which partition "a" is split. Each range is named after its first key.
type splitLog struct {
	entries []move.Entry
	names   []string
	records map[string]string
	// hidesSuperseding gives the replica a storage that is no move.SupersedingStorage.
	hidesSuperseding bool
}

// plainSplittingStorage can split and merge stores, and cannot supersede them.
type plainSplittingStorage struct {
	move.Storage
	move.SplittingStorage
	move.MergingStorage
}

func (l *splitLog) appendCommand(command *clusterpb.Command) {
	l.entries = append(l.entries, move.Entry{Index: uint64(len(l.entries) + 1), Term: 1, Command: command})
}

func newSplitLog() *splitLog {
	log := &splitLog{names: []string{"a"}, records: map[string]string{}}
	log.appendCommand(&clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{
		CreatePartition: &clusterpb.CreatePartition{Partition: "a", Id: testStoreID},
	}})
	log.appendCommand(&clusterpb.Command{Kind: &clusterpb.Command_SetAtomicPrefix{
		SetAtomicPrefix: &clusterpb.SetAtomicPrefix{Partition: "a", Id: testStoreID + 1, AtomicPrefix: &messagepb.AtomicPrefix{}},
	}})
	return log
}

func (l *splitLog) findRange(key string) string {
	position, isFound := slices.BinarySearch(l.names, key)
	if !isFound {
		position--
	}
	return l.names[position]
}

// newWrite returns a write whose ID is the same for each value.
func (l *splitLog) newWrite(key, value string) *clusterpb.Command {
	return &clusterpb.Command{Kind: &clusterpb.Command_Write{Write: &clusterpb.Write{
		Partition: l.findRange(key), Mutations: []*messagepb.Mutation{{Key: []byte(key), Value: []byte(value)}},
		Id: &messagepb.WriteID{Nonce: fmt.Appendf(nil, "%16s", value)}, GenerationSize: storemachine.GenerationSize,
	}}}
}

func (l *splitLog) appendWrites(keys string) {
	for key := range strings.SplitSeq(keys, "") {
		l.records[key] = fmt.Sprint(len(l.entries))
		l.appendCommand(l.newWrite(key, l.records[key]))
	}
}

func (l *splitLog) appendSplit(key string) {
	l.appendCommand(&clusterpb.Command{Kind: &clusterpb.Command_SplitPartition{SplitPartition: &clusterpb.SplitPartition{
		Partition: l.findRange(key), Id: testStoreID + uint64(len(l.names)), Key: []byte(key), UpperPartition: key,
		AtomicPrefix: &messagepb.AtomicPrefix{}, UpperMillionths: storemachine.Millionths / 2,
	}}})
	l.names = slices.Sorted(slices.Values(append(l.names, key)))
}

// replayOn starts a replica on fs, applies the whole log, and checks each range's records and the sum of the summaries.
func (l *splitLog) replayOn(t *testing.T, fs vfs.FS) {
	t.Helper()
	replica, closeReplica := openReplica(t, fs, "/data")
	defer closeReplica()
	l.applyTo(t, replica, fs)
	l.requireRanges(t, replica, fs)
}

func (l *splitLog) applyTo(t *testing.T, replica *move.Replica, fs vfs.FS) {
	t.Helper()
	if config := replica.GetConfig(); l.hidesSuperseding {
		requireNoError(t, durablefs.CreateDirectory(fs, "/data/stores"))
		config.Storage = plainSplittingStorage{config.Storage, config.Storage.(storage), config.Storage.(storage)}
	}
	initial, err := catalog.NewAtVersion(nil, clusterpb.MaxClusterVersion)
	requireNoError(t, err)
	replica.Restore(initial, 0)
	replica.Apply(l.entries...)
}

func (l *splitLog) requireRanges(t *testing.T, replica *move.Replica, fs vfs.FS) {
	t.Helper()
	records, sum, expectedSum := map[string]string{}, &clusterpb.Summary{}, &clusterpb.Summary{}
	for _, name := range l.names {
		_, err := replica.Read(t.Context(), name, math.MaxUint64, func(store move.Store) error {
			view, err := store.(*partition.Store).NewView()
			requireNoError(t, err)
			defer view.Close()
			sum.Add(view.GetState().Summary)
			return view.Scan(nil, nil, func(key, value []byte) bool {
				if records[string(key)] = string(value); l.findRange(string(key)) != name {
					t.Errorf("range %q has key %q", name, key)
				}
				return true
			})
		})
		requireNoError(t, err)
	}
	for key, value := range l.records {
		digest.HashRecord([]byte(key), []byte(value)).AddTo(expectedSum)
	}
	if !maps.Equal(records, l.records) || !sum.HasSameRecords(expectedSum) {
		t.Fatalf("the ranges have %v and the summary {%v}, expected %v and {%v}", records, sum, l.records, expectedSum)
	}
	waitUntil(t, "every clone is installed or removed", func() bool {
		names, err := fs.List("/data/stores")
		return err == nil && !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, partition.CloneSuffix) })
	})
}

// imageRecorder takes two disk images before each sync and rename: with no unsynced data, and with half of it.
type imageRecorder struct {
	*vfs.MemFS
	mutex  sync.Mutex
	random *rand.Rand
	images []*vfs.MemFS
}

func (r *imageRecorder) recordImages(operation errorfs.Op) error {
	if slices.Contains([]errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpRename}, operation.Kind) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.images = append(r.images, r.CrashClone(vfs.CrashCloneCfg{}), r.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: r.random}))
	}
	return nil
}

// Link excludes recordImages: MemFS.Link takes a read lock twice, so CrashClone can deadlock it.
func (r *imageRecorder) Link(oldName, newName string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.MemFS.Link(oldName, newName)
}

// Lock excludes recordImages as Link does.
func (r *imageRecorder) Lock(name string) (io.Closer, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.MemFS.Lock(name)
}

func TestSplitSurvivesPowerLossAtEverySync(t *testing.T) {
	t.Parallel()
	checkSplitAtEverySync(t, newSplitLog())
}

func TestSplitWithoutSupersedingStorageSurvivesPowerLossAtEverySync(t *testing.T) {
	t.Parallel()
	log := newSplitLog()
	log.hidesSuperseding = true
	checkSplitAtEverySync(t, log)
}

func checkSplitAtEverySync(t *testing.T, log *splitLog) {
	log.appendWrites("acegikmoqs")
	log.appendSplit("i")
	log.appendWrites("bijs")
	// Key "s" is the last of its table, at which no excise can end.
	log.appendSplit("s")
	log.appendWrites("aqt")
	// These repeat a write from before both splits, and one from between them. Neither may apply again.
	log.appendCommand(log.newWrite("s", "11"))
	log.appendCommand(log.newWrite("b", "13"))
	recorder := &imageRecorder{MemFS: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(1, 1))}
	recorder.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40})
	log.replayOn(t, errorfs.Wrap(recorder, errorfs.InjectorFunc(recorder.recordImages)))
	if len(recorder.images) < 100 {
		t.Fatalf("only %d disk images were taken", len(recorder.images))
	}
	for position, image := range append(recorder.images, recorder.MemFS) {
		t.Run(fmt.Sprint("image=", position), func(t *testing.T) {
			t.Parallel()
			image.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40})
			log.replayOn(t, image)
		})
	}
}

// A copy opens an empty store if its parent lags for long, and the clone must then replace that.
func TestCloneReplacesAnEmptyStoreWithoutSupersedingStorage(t *testing.T) {
	t.Parallel()
	const upperStoreID = testStoreID + 1
	log, fs := newSplitLog(), vfs.NewMem()
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40})
	log.hidesSuperseding = true
	log.appendWrites("aciq")
	log.appendSplit("i")
	log.appendWrites("bj")
	replica, closeReplica := openReplica(t, fs, "/data")
	defer closeReplica()
	replica.GetConfig().Group = pairGroup{}
	replica.GetConfig().CallPeer = func(context.Context, transfer.Call) (proto.Message, error) { return nil, errors.ErrUnsupported }
	empty, err := replica.GetConfig().Storage.OpenStore(upperStoreID)
	requireNoError(t, err)
	requireNoError(t, empty.Close())
	log.applyTo(t, replica, fs)
	waitUntil(t, "the upper store has applied the log", func() bool {
		return replica.GetCopy(upperStoreID).HasApplied(uint64(len(log.entries))) && !replica.GetCopy(upperStoreID).IsLagging()
	})
	log.requireRanges(t, replica, fs)
}
