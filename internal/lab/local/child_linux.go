package local

import "syscall"

// childAttributes keeps a terminal's Ctrl-C from the child, so that its parent stops the children
// in order. The child dies with a parent that is killed.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
