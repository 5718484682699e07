//go:build !linux

package origin

import "os"

// readFileStatus returns the unknown status: files are identified only on Linux.
func readFileStatus(path string) (fileStatus, error) {
	_, err := os.Stat(path)
	return fileStatus{}, err
}
