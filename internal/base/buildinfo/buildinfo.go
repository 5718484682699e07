// Package buildinfo identifies the running binary.
package buildinfo

import (
	"cmp"
	"runtime/debug"
	"sync"
)

// releaseVersion is set by a release build, with -ldflags "-X".
var releaseVersion string

var readBuildInfo = sync.OnceValue(func() *debug.BuildInfo {
	info, _ := debug.ReadBuildInfo()
	return cmp.Or(info, &debug.BuildInfo{})
})

// GetVersion returns the release's version, or else the one that the Go toolchain derived from the commit.
func GetVersion() string { return cmp.Or(releaseVersion, readBuildInfo().Main.Version, "(devel)") }

// GetCommit returns "" if the binary was not built from a git checkout.
func GetCommit() string {
	for _, setting := range readBuildInfo().Settings {
		if setting.Key == "vcs.revision" {
			return setting.Value
		}
	}
	return ""
}
