package partition

import (
	"reflect"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// updateOptions changes the options of an open database, for which Pebble has no function. update may set
// DisableAutomaticCompactions, LBaseMaxBytes and MemTableSize: Pebble reads those, each time that it needs them,
// under the database's mutex. The tests of sweeps fail if another version of Pebble changes that.
func updateOptions(database *pebble.DB, update func(*pebble.Options)) {
	fields := reflect.ValueOf(database).Elem()
	mutex := getPrivateField(fields, "mu").FieldByName("Mutex").Addr().Interface().(*sync.Mutex)
	mutex.Lock()
	defer mutex.Unlock()
	update(getPrivateField(fields, "opts").Interface().(*pebble.Options))
}
