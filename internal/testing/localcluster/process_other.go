//go:build !linux

package localcluster

import "syscall"

// newProcessAttributes leaves the node in its parent's process group: without a parent-death signal,
// the terminal's signals are what ends the nodes of a parent that was killed.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
