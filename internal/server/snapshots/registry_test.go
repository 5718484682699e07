package snapshots

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
)

var testScope = Scope{Partition: "p", Role: security.RoleClient}

// fixture is a registry and one store. It is also the Validity of its snapshots.
type fixture struct {
	*Registry
	t             *testing.T
	store         *partition.Store
	validityError error
}

func (f *fixture) CheckValid() error { return f.validityError }

func (f *fixture) Read(_ context.Context, read func() error) error { return read() }

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func newFixture(t *testing.T) *fixture {
	engine := partition.NewEngine(partition.EngineConfig{FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(engine.Close)
	f := &fixture{Registry: NewRegistry(4), t: t}
	var err error
	f.store, err = engine.Open("/store")
	f.requireNoError(err)
	t.Cleanup(func() { f.requireNoError(f.store.Close()) })
	f.requireNoError(f.store.Create(1))
	return f
}

func (f *fixture) tryOpen(scope Scope) (Token, error) {
	snapshot, err := f.store.NewSnapshot()
	f.requireNoError(err)
	encoded, err := f.AddLease(&Lease{Scope: scope, Duration: time.Hour, Snapshot: snapshot, Validity: f})
	if err != nil {
		return Token{}, err
	}
	return ParseToken(encoded)
}

func (f *fixture) openSnapshot() Token {
	token, err := f.tryOpen(testScope)
	f.requireNoError(err)
	return token
}

func (f *fixture) renewLease(token Token, scope Scope) error {
	return f.ReadSnapshot(f.t.Context(), token, scope, func(*partition.Snapshot) error { return nil })
}

func (f *fixture) requireLost(err error, expectedCause string) {
	f.t.Helper()
	if !bulkmoverpb.GetRefusal(err).GetSnapshotLost() || !strings.Contains(err.Error(), expectedCause) {
		f.t.Fatalf("the error is %v; expected a lost snapshot with the cause %q", err, expectedCause)
	}
}

// writeValue stores 1 MiB of incompressible bytes in a table.
func (f *fixture) writeValue(key string) {
	index, value := f.store.GetState().AppliedIndex+1, make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value)
	_, err := f.store.ApplyWrites([]partition.IndexedWrite{{
		Index: index, Write: &clusterpb.Write{Mutations: []*bulkmoverpb.Mutation{{Key: []byte(key), Value: value}}},
	}})
	f.requireNoError(err)
}

func TestTokenIsValidOnlyForItsScopeAndProcess(t *testing.T) {
	f := newFixture(t)
	token := f.openSnapshot()
	for _, scope := range []Scope{{Partition: "q", Role: testScope.Role}, {Partition: "p", Role: security.RoleAdmin}} {
		for _, err := range []error{f.renewLease(token, scope), f.ReleaseSnapshot(token, scope)} {
			if bulkmoverpb.GetRefusal(err).GetReason() != bulkmoverpb.Refusal_REASON_INVALID {
				t.Fatalf("a call with scope %v returned %v; expected REASON_INVALID", scope, err)
			}
		}
	}
	f.requireNoError(f.renewLease(token, testScope))
	f.Registry = NewRegistry(4)
	f.requireLost(f.renewLease(token, testScope), "restarted")
}

func TestLeaseExpiresUnlessRead(t *testing.T) {
	f := newFixture(t)
	idleToken, readToken := f.openSnapshot(), f.openSnapshot()
	f.requireNoError(f.ReadSnapshot(t.Context(), readToken, testScope, func(*partition.Snapshot) error {
		f.endInvalidLeases(time.Now().Add(2 * time.Hour))
		return nil
	}))
	f.requireLost(f.renewLease(idleToken, testScope), "lease of 1h")
	if statistics := f.GetStatistics(); statistics != (Statistics{OpenCount: 1, LostCount: 1}) {
		t.Fatalf("the statistics are %+v; expected one open and one lost snapshot", statistics)
	}
}

func TestInvalidOrDamagedCopyLosesSnapshotForGood(t *testing.T) {
	f := newFixture(t)
	damagedToken, disputedToken := f.openSnapshot(), f.openSnapshot()
	f.requireLost(f.ReadSnapshot(t.Context(), damagedToken, testScope,
		func(*partition.Snapshot) error { return partition.ErrRangeDamaged }), "damaged")
	f.requireLost(f.ReadSnapshot(t.Context(), disputedToken, testScope, func(*partition.Snapshot) error {
		f.validityError = errors.New("disputed")
		return nil
	}), "disputed")
	f.validityError = nil
	f.requireLost(f.renewLease(disputedToken, testScope), "disputed")
}

func TestCountIsLimitedForEachRole(t *testing.T) {
	f := newFixture(t)
	var token Token
	for range MaxCountPerRole {
		token = f.openSnapshot()
	}
	if _, err := f.tryOpen(testScope); bulkmoverpb.GetRefusal(err).GetReason() != bulkmoverpb.Refusal_REASON_OVERLOADED {
		t.Fatalf("a snapshot over the limit returned %v; expected REASON_OVERLOADED", err)
	}
	_, err := f.tryOpen(Scope{Partition: "p", Role: security.RoleAdmin})
	f.requireNoError(errors.Join(err, f.ReleaseSnapshot(token, testScope), f.ReleaseSnapshot(token, testScope)))
	f.requireLost(f.renewLease(token, testScope), "released")
	f.openSnapshot()
}

func TestDiskLimitEndsSnapshotThatPinsMost(t *testing.T) {
	f := newFixture(t)
	f.writeValue("a")
	olderToken := f.openSnapshot()
	f.writeValue("a")
	f.requireNoError(f.store.Flush())
	newerToken := f.openSnapshot()
	f.writeValue("new key")
	f.requireNoError(f.store.Flush())

	f.limitPinnedBytes(2 << 20)
	if statistics := f.GetStatistics(); statistics.OpenCount != 2 || statistics.PinnedBytes < 1<<20 {
		t.Fatalf("the statistics are %+v; expected two snapshots that pin 1 MiB", statistics)
	}
	f.limitPinnedBytes(1 << 19)
	f.requireLost(f.renewLease(olderToken, testScope), "disk space")
	f.requireNoError(f.renewLease(newerToken, testScope))
}

func FuzzParseToken(f *testing.F) {
	f.Add(Token{Format: tokenFormat, NodeID: 4}.encode())
	f.Add(append(Token{Format: tokenFormat}.encode(), 0))
	f.Add([]byte{tokenFormat})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if token, err := ParseToken(encoded); err == nil && !bytes.Equal(token.encode(), encoded) {
			t.Fatalf("%x is accepted as the token %x", encoded, token.encode())
		} else if err != nil && bulkmoverpb.GetRefusal(err).GetReason() != bulkmoverpb.Refusal_REASON_INVALID {
			t.Fatalf("%x returned %v; expected REASON_INVALID", encoded, err)
		}
	})
}
