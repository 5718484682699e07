package partition

import (
	"github.com/cockroachdb/pebble/v2"
)

// PrepareExit declares that the process exits once the engine is closed. Store.Close then no longer waits for Pebble's
// compactions and its loading of table statistics, which cannot be cancelled and can take minutes in a large store.
// That loses nothing, because Close does not flush. A store's directory cannot be opened again by this process.
// It must be called at most once.
func (e *Engine) PrepareExit() { close(e.exiting) }

// closeDatabase closes database, and waits for that unless the process is exiting.
func (e *Engine) closeDatabase(database *pebble.DB) error {
	result := make(chan error, 1)
	go func() { result <- database.Close() }()
	select {
	case err := <-result:
		return err
	case <-e.exiting:
		return nil
	}
}
