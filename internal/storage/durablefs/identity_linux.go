package durablefs

import (
	"bytes"
	"fmt"
	"os"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readBootID returns a value that all processes of a machine share, also across containers.
var readBootID = sync.OnceValues(func() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") })

// GetFileSystemID returns a string that is equal for the paths of one file system, in any process, and differs
// between machines. It returns "" if the file system is unknown.
func GetFileSystemID(fs vfs.FS, path string) string {
	info, err := fs.Stat(path)
	if err != nil {
		return ""
	}
	stat, isOnDevice := info.Sys().(*syscall.Stat_t)
	bootID, err := readBootID()
	if !isOnDevice || err != nil {
		return ""
	}
	return fmt.Sprintf("%s/%d", bytes.TrimSpace(bootID), stat.Dev)
}
