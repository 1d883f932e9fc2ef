//go:build !linux

package local

import "syscall"

// childAttributes leaves the child in its parent's process group, as nothing else would end it
// together with a parent that is killed.
func childAttributes(bool) *syscall.SysProcAttr { return nil }
