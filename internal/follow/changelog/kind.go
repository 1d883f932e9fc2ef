package changelog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/base/vfs"
)

// Nodes and the stand-in give their logs and checkpoints the same names, so each would take the other's
// for damaged. A file that only one of them writes tells their directories apart.
const (
	// NodeFile is empty, and only marks a node's directory.
	NodeFile = "node"
	// StandInFile holds the stand-in's slots. Every release writes it before its first commit.
	StandInFile = "slots"
)

// ErrKind says that a directory belongs to another kind of program.
var ErrKind = errors.New("it belongs to another program, and was left alone")

// ClaimForNode marks a directory as a node's, unless it is the stand-in's.
func ClaimForNode(dir vfs.Dir) error {
	names, err := dir.List()
	switch {
	case err != nil:
		return err
	case slices.Contains(names, StandInFile):
		return fmt.Errorf("%w: it holds the stand-in's database, so give the node a directory of its own", ErrKind)
	case slices.Contains(names, NodeFile):
		return nil
	}
	file, err := dir.Create(NodeFile)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), dir.Sync())
}

// CheckForStandIn fails for a node's directory.
func CheckForStandIn(dir vfs.Dir) error {
	names, err := dir.List()
	if slices.Contains(names, NodeFile) {
		return fmt.Errorf("%w: it holds a node's copy of the tables, so give the stand-in a directory of its own", ErrKind)
	}
	return err
}
