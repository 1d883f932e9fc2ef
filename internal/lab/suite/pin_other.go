//go:build !linux

package main

// onCores cannot pin work here. The queue still runs no more jobs than there are cores for.
func onCores(_ []int, work func() error) error { return work() }
