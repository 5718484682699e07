//go:build !linux

package origin

// readFileID returns the unknown fileID: files are identified only on Linux.
func readFileID(string) (fileID, error) { return fileID{}, nil }
