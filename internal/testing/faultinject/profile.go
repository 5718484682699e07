package faultinject

import (
	"fmt"
	"time"
)

// ProfileNames lists the valid values of Config.Profile, for help texts and errors.
const ProfileNames = "native, reference, cold, slow or fast"

// defaultPageCacheBytes is what a node with 16 GiB of memory has left for the page cache.
const defaultPageCacheBytes = 8 << 30

// profile is a node's hardware. A zero field is no limit.
type profile struct {
	diskBytesPerSecond uint64
	// diskReadsPerSecond limits small reads: each occupies the disk for at least its share of a second.
	diskReadsPerSecond    uint64
	syncDelay             time.Duration
	networkBytesPerSecond uint64
	// Round trips to a node of the same group and of another group.
	intraGroupRoundTrip, interGroupRoundTrip time.Duration
	coreCount                                int
	// pageCacheBytes applies to files in memory only; 0 is defaultPageCacheBytes.
	pageCacheBytes int64
}

var profiles = map[string]profile{
	"":       {},
	"native": {},
	"reference": {
		diskBytesPerSecond: 250 << 20, syncDelay: time.Millisecond, networkBytesPerSecond: 2.5e9 / 8,
		intraGroupRoundTrip: 2 * time.Millisecond, interGroupRoundTrip: 2 * time.Millisecond, coreCount: 4,
	},
	"cold": {
		diskBytesPerSecond: 250 << 20, syncDelay: time.Millisecond, networkBytesPerSecond: 2.5e9 / 8,
		intraGroupRoundTrip: 2 * time.Millisecond, interGroupRoundTrip: 2 * time.Millisecond, coreCount: 4,
		diskReadsPerSecond: 6000, pageCacheBytes: 2 << 30,
	},
	"slow": {
		diskBytesPerSecond: 125 << 20, syncDelay: 5 * time.Millisecond, networkBytesPerSecond: 1e9 / 8,
		intraGroupRoundTrip: 2 * time.Millisecond, interGroupRoundTrip: 20 * time.Millisecond, coreCount: 2,
	},
	// Such a machine has eight cores, but six nodes with eight each do not fit on one machine with 32.
	"fast": {
		diskBytesPerSecond: 2e9, syncDelay: 100 * time.Microsecond, networkBytesPerSecond: 10e9 / 8,
		intraGroupRoundTrip: 500 * time.Microsecond, interGroupRoundTrip: 500 * time.Microsecond, coreCount: 4,
	},
}

// ValidateProfile returns an error unless name is a valid Config.Profile.
func ValidateProfile(name string) error {
	if _, found := profiles[name]; !found {
		return fmt.Errorf("unknown profile %q; expected %s", name, ProfileNames)
	}
	return nil
}

// Limits are a profile's limits per node and direction, for a benchmark's report. A zero field is no limit.
type Limits struct {
	DiskBytesPerSecond, NetworkBytesPerSecond uint64
	CoreCount                                 int
}

// GetLimits returns the limits of the profile name.
func GetLimits(name string) Limits {
	p := profiles[name]
	return Limits{p.diskBytesPerSecond, p.networkBytesPerSecond, p.coreCount}
}
