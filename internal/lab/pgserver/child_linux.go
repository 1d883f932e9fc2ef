package pgserver

import "syscall"

// childAttributes has a server shut down at once if its parent is killed.
func childAttributes(account *syscall.Credential) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Credential: account, Pdeathsig: syscall.SIGQUIT}
}
