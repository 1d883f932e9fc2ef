package local

import "syscall"

// childAttributes keeps a terminal's Ctrl-C from the child, so that its parent stops the children
// in order. The child dies with a parent that is killed.
func childAttributes(ownSession bool) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: ownSession, Setpgid: !ownSession, Pdeathsig: syscall.SIGKILL}
}
