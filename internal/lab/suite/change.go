package main

import (
	"context"
	"os/exec"
	"slices"
	"strings"
)

// change is how the working tree differs from the commit at which it left a base.
type change struct {
	commit string
	// files has those that were edited, added or removed, committed or not.
	files []string
}

func changeSince(ctx context.Context, base string) (*change, error) {
	commit, err := git(ctx, "merge-base", base, "HEAD")
	if err != nil {
		return nil, err
	}
	c := &change{commit: strings.TrimSpace(commit)}
	tracked, err := git(ctx, "diff", "-z", "--name-only", "--no-renames", c.commit)
	if err != nil {
		return nil, err
	}
	untracked, err := git(ctx, "ls-files", "-z", "--others", "--exclude-standard")
	c.files = strings.FieldsFunc(tracked+untracked, func(r rune) bool { return r == 0 })
	return c, err
}

// before gives a file as it was, or nothing if it is new.
func (c *change) before(ctx context.Context, file string) (string, error) {
	listed, err := git(ctx, "ls-tree", c.commit, "--", file)
	if listed == "" || err != nil {
		return "", err
	}
	return git(ctx, "show", c.commit+":"+file)
}

func (c *change) touches(match func(file string) bool) bool {
	return slices.ContainsFunc(c.files, match)
}

func git(ctx context.Context, args ...string) (string, error) {
	return output(exec.CommandContext(ctx, "git", args...))
}
