// Command build is `go build` with changes to Go's collector, which let a busy node collect without falling behind.
// It takes that command's arguments, and is how packages and images are built:
//
//	go run ./internal/lab/build -o fanlight ./cmd/fanlight
//
// The installed Go is left as it is. With one that the changes do not fit, this says so and builds without them.
// See journal/marking-in-turns.md.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// tag has package memory use what the changes add.
const tag = "gentlemarking"

func main() {
	log.SetFlags(0)
	if err := build(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func build(arguments []string) error {
	scratch, err := os.MkdirTemp("", "fanlight-build-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	installed, err := findToolchain()
	if err != nil {
		return err
	}
	var flags []string
	if files, err := installed.changes(); err != nil {
		log.Printf("Building with the ordinary collector of %s, since %v.", installed.GOVERSION, err)
	} else if flags, err = installed.overlay(files, scratch); err != nil {
		return err
	}
	command := exec.Command("go", append(append([]string{"build"}, flags...), arguments...)...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}

// toolchain has settings of `go env`.
type toolchain struct{ GOVERSION, GOROOT, GOMODCACHE, GOEXPERIMENT string }

func findToolchain() (t toolchain, err error) {
	settings, err := exec.Command("go", "env", "-json").Output()
	if err != nil {
		return t, fmt.Errorf("go env: %w", err)
	}
	err = json.Unmarshal(settings, &t)
	return t, err
}

func (t toolchain) runtimeFolder() string { return filepath.Join(t.GOROOT, "src", "runtime") }

// misfit says why this Go cannot have the changes, whatever its files hold.
func (t toolchain) misfit() error {
	switch {
	case !strings.HasPrefix(t.GOVERSION, release+"."):
		return errors.New("the changes are for " + release)
	case t.GOEXPERIMENT != "":
		return errors.New("GOEXPERIMENT is set")
	case strings.HasPrefix(t.GOROOT, t.GOMODCACHE+string(filepath.Separator)):
		return errors.New("a toolchain that Go has downloaded takes no overlay: install that version")
	}
	return nil
}

func (t toolchain) changes() (map[string]string, error) {
	if err := t.misfit(); err != nil {
		return nil, err
	}
	return changedRuntime(t.runtimeFolder())
}

// overlay writes the files into a folder, and gives the flags that have a build use them.
func (t toolchain) overlay(files map[string]string, folder string) (flags []string, err error) {
	replace := map[string]string{}
	for name, text := range files {
		to := filepath.Join(folder, name)
		if err := os.WriteFile(to, []byte(text), 0o600); err != nil {
			return nil, err
		}
		replace[filepath.Join(t.runtimeFolder(), name)] = to
	}
	list, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return nil, err
	}
	name := filepath.Join(folder, "overlay.json")
	return []string{"-overlay", name, "-tags", tag}, os.WriteFile(name, list, 0o600)
}
