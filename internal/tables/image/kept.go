package image

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/base/vfs"
)

// A transfer that breaks leaves its whole sorted files under keptPrefix, and the next from that sender goes on from
// there. Peers share no files, so a directory keeps those of the one sender that has got furthest.
const keptPrefix = "kept-"

func keptName(sender, name string) string { return sender + "-" + name }

// Kept lists what a directory has of broken transfers, for Image.Send.
func Kept(dir vfs.Dir) ([]string, error) { return newFiles(dir, keptPrefix).List("") }

// DropKept removes that.
func DropKept(dir vfs.Dir) error {
	return newFiles(dir, keptPrefix).removeAll(func(string) bool { return true })
}

// arrival is the receiver's side of a transfer.
type arrival struct {
	into   *files
	sender string
	// sorted lists the sorted files that are whole, and bytes adds them up.
	sorted []string
	bytes  int64
	// rivalBytes is what is kept from another sender.
	rivalBytes int64
	// tidy is set once nothing is kept.
	tidy bool
}

func (a *arrival) kept() *files { return newFiles(a.into.dir, keptPrefix) }

func (a *arrival) isOwn(kept string) bool { return strings.HasPrefix(kept, keptName(a.sender, "")) }

func (a *arrival) meet(sender string) error {
	a.sender = sender
	names, err := Kept(a.into.dir)
	for _, name := range slices.DeleteFunc(names, a.isOwn) {
		info, err := a.kept().Stat(name)
		if err != nil {
			return err
		}
		a.rivalBytes += info.Size()
	}
	return err
}

func (a *arrival) reuse(name string) error {
	info, err := a.kept().Stat(keptName(a.sender, name))
	if err == nil {
		err = a.into.dir.Rename(keptPrefix+keptName(a.sender, name), a.into.onDisk(name))
	}
	if err == nil {
		a.add(name, info.Size())
	}
	return err
}

func (a *arrival) add(name string, size int64) {
	if strings.HasSuffix(name, sortedSuffix) {
		a.sorted, a.bytes = append(a.sorted, name), a.bytes+size
	}
}

// dropNeedless removes the kept files that their sender has merged away, and those of a rival that it has passed.
func (a *arrival) dropNeedless() error {
	if a.tidy {
		return nil
	}
	a.tidy = a.bytes >= a.rivalBytes
	return a.kept().removeAll(func(name string) bool { return a.tidy || a.isOwn(name) })
}

// keep follows a failure. It only spares work, so it reports none of its own.
func (a *arrival) keep() {
	if a.sender == "" || a.bytes < a.rivalBytes {
		return
	}
	_ = a.kept().removeAll(func(name string) bool { return !a.isOwn(name) })
	for _, name := range a.sorted {
		_ = a.into.dir.Rename(a.into.onDisk(name), keptPrefix+keptName(a.sender, name))
	}
}
