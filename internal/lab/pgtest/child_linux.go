package pgtest

import "syscall"

// childAttributes has a server shut down at once if the test is killed or times out.
func childAttributes(account *syscall.Credential) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Credential: account, Pdeathsig: syscall.SIGQUIT}
}
