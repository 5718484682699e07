package localcluster

import "syscall"

// newProcessAttributes ties the node to its parent's life. Its own process group keeps a terminal's
// Ctrl-C from reaching it, so that the parent decides how it stops.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
