//go:build !linux

package main

import "os/exec"

// runOnCores cannot pin a command here. The queue still runs no more jobs than there are cores for.
func runOnCores(cmd *exec.Cmd, _ []int) error { return cmd.Run() }
