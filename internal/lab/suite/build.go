package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

const module = "github.com/fanlight/fanlight/"

// binary is the compiled tests of one package, as one pass runs them.
type binary struct {
	pass *pass
	// pkg is the package's directory from the root.
	pkg   string
	path  string
	tests []string
}

// buildAll compiles into dir what the passes need of some packages, each binary once, and lists the tests.
func buildAll(ctx context.Context, passes []*pass, within scope, dir string) ([]*binary, error) {
	var binaries []*binary
	byBuild := map[build][]*binary{}
	for _, p := range passes {
		packages, err := p.build.packagesWithTests(ctx, within.patterns)
		if err != nil {
			return nil, err
		}
		for _, pkg := range packages {
			wanted, err := within.hasPackage(pkg)
			if err != nil {
				return nil, err
			}
			if !wanted || !p.hasPackage(pkg) {
				continue
			}
			if p.postgres != "" && os.Getenv(p.postgres) == "" {
				return nil, fmt.Errorf("%s is not set: .ci/run sets it", p.postgres)
			}
			b := &binary{pass: p, pkg: pkg}
			binaries = append(binaries, b)
			byBuild[p.build] = append(byBuild[p.build], b)
		}
	}
	var builds errgroup.Group
	for how, same := range byBuild {
		builds.Go(func() error {
			if err := how.compile(ctx, same, dir); err != nil {
				return err
			}
			// The tests' packages are compiled by now, so the command needs little but linking.
			if slices.ContainsFunc(same, func(b *binary) bool { return runsCommand.MatchString(b.pkg) }) {
				return testkit.BuildCommand(ctx, ".", dir, how.race, how.tags != "")
			}
			return nil
		})
	}
	if err := builds.Wait(); err != nil {
		return nil, err
	}
	var lists errgroup.Group
	lists.SetLimit(runtime.NumCPU())
	for _, b := range binaries {
		lists.Go(func() error { return b.listTests(ctx, within) })
	}
	return binaries, lists.Wait()
}

// packagesWithTests leaves out a package whose tests are all for other builds, since it gets no binary.
func (how build) packagesWithTests(ctx context.Context, patterns []string) ([]string, error) {
	if len(patterns) == 0 {
		patterns = []string{"./..."}
	}
	const format = "{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}"
	args := []string{"list", fmt.Sprint("-race=", how.race), "-tags=" + how.tags, "-f", format}
	listed, err := output(exec.CommandContext(ctx, "go", append(args, patterns...)...))
	return strings.Fields(strings.ReplaceAll(listed, module, "")), err
}

// compile builds binaries, and sets their paths. The go command names each after the last element of its
// package, so packages that end alike go to different directories.
func (how build) compile(ctx context.Context, binaries []*binary, dir string) error {
	namesakes, byDir := map[string][]string{}, map[string][]string{}
	for _, b := range binaries {
		name := path.Base(b.pkg)
		if !slices.Contains(namesakes[name], b.pkg) {
			namesakes[name] = append(namesakes[name], b.pkg)
		}
		into := filepath.Join(dir, fmt.Sprintf("tests-%t-%t-%s-%d", how.race, how.checkPointers, how.tags, slices.Index(namesakes[name], b.pkg)))
		byDir[into] = append(byDir[into], "./"+b.pkg)
		b.path = filepath.Join(into, name+".test")
	}
	for into, packages := range byDir {
		args := []string{"test", "-c", "-vet=off", "-ldflags=-s -w", fmt.Sprint("-race=", how.race), "-tags=" + how.tags, "-o", into + "/"}
		if how.checkPointers {
			args = append(args, "-gcflags="+module+"...=-d=checkptr")
		}
		if _, err := output(exec.CommandContext(ctx, "go", append(args, packages...)...)); err != nil {
			return err
		}
	}
	return nil
}

func (b *binary) listTests(ctx context.Context, within scope) error {
	list := exec.CommandContext(ctx, b.path, "-test.list=^(Test|Fuzz|Example)")
	list.Dir = b.pkg
	list.Env = append(list.Environ(), "GORACE=atexit_sleep_ms=0")
	listed, err := output(list)
	b.tests = slices.DeleteFunc(strings.Fields(listed), func(test string) bool {
		return !b.pass.hasTest(b.pkg, test) || !within.hasTest(b.pkg, test)
	})
	return err
}

func output(cmd *exec.Cmd) (string, error) {
	out, err := cmd.Output()
	if failure, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s %s: %w\n%s%s", cmd.Args[0], cmd.Args[1], err, out, failure.Stderr)
	}
	return string(out), err
}
