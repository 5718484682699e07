package embedded_test

import (
	"testing"

	"example.com/embedded/kv"
)

func TestKeysWithSlashesAreReadable(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "plainkv", 1, func(uint64) []string { return nil })
	ctx := newContext(t)
	for _, key := range []string{"/", "//", "a/b", "a/"} {
		requireNoError(t, cluster.writeRecords(ctx, "users", kv.Record{Key: []byte(key), Value: []byte(key)}))
		if value, _, err := cluster.Get(ctx, "users", []byte(key)); err != nil || string(value) != key {
			t.Errorf("Get of %q returned %q and %v", key, value, err)
		}
	}
}
