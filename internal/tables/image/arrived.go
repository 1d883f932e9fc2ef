package image

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/base/vfs"
)

// A file that has come whole is named by its contents until the transfer ends. So the next attempt can keep it,
// after a crash too, whichever peer answers then.
const (
	arrivedPrefix = "arrived-"
	// partName is that of the file which is coming.
	partName = arrivedPrefix + "part"
)

func arrivedStem(name string) string { return arrivedPrefix + name + "-" }

func arrivedName(name string, hash uint64) string {
	return fmt.Sprintf("%s%016x", arrivedStem(name), hash)
}

// Arrived lists what unfinished transfers have left in a directory, for Send.
func Arrived(dir vfs.Dir) ([]string, error) {
	names, err := dir.List()
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, arrivedPrefix) }), err
}

// DiscardArrived removes all of that.
func DiscardArrived(dir vfs.Dir) error { return discardArrivedBut(dir, nil) }

func discardArrivedBut(dir vfs.Dir, kept map[string]string) error {
	names, err := Arrived(dir)
	for _, name := range names {
		if err == nil && kept[name] == "" {
			err = dir.Remove(name)
		}
	}
	return err
}
