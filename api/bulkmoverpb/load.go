package bulkmoverpb

import "time"

// LoadInterval is the period that a Load describes.
const LoadInterval = 2 * time.Second

// maxCoreUtilization is the share of a leader's cores above which its requests queue for long.
const maxCoreUtilization = 0.9

// ExceedsCPUCapacity reports whether a leader with coreCount cores has too few for traffic that uses usedCores.
// It is false for a coreCount of 0, which is unknown.
func ExceedsCPUCapacity(usedCores float64, coreCount uint32) bool {
	return coreCount > 0 && usedCores > maxCoreUtilization*float64(coreCount)
}
