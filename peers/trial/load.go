package trial

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing/fstest"

	"github.com/fanlight/fanlight/internal/lab/workload"
)

const (
	manifest = "workload.json"
	// teamSize is a dispatcher and nine technicians, whose ids follow one another.
	teamSize = 10
)

// readWorkload reads Tallyhouse, with the size's variables as Set changes them.
func (t *trial) readWorkload() (*workload.Workload, error) {
	folder := os.DirFS(filepath.Join(t.Root, "workloads", "tallyhouse"))
	text, err := fs.ReadFile(folder, manifest)
	if err != nil {
		return nil, err
	}
	var fields map[string]any
	if err := json.Unmarshal(text, &fields); err != nil {
		return nil, err
	}
	sizes, _ := fields["sizes"].(map[string]any)
	size, _ := sizes[t.Size].(map[string]any)
	for name, value := range t.Set {
		if size[name] == nil {
			return nil, fmt.Errorf("there is no size %q with a variable %q", t.Size, name)
		}
		size[name] = value
	}
	if text, err = json.Marshal(fields); err != nil {
		return nil, err
	}
	return workload.Read(overlay{FS: folder, top: fstest.MapFS{manifest: {Data: text}}}, t.Size)
}

// overlay is a folder with some files replaced.
type overlay struct {
	fs.FS
	top fstest.MapFS
}

func (o overlay) Open(name string) (fs.File, error) {
	if o.top[name] != nil {
		return o.top.Open(name)
	}
	return o.FS.Open(name)
}

func subOf(user workload.User) string { return fmt.Sprint(user.Claims["sub"]) }

// draw picks users in whole teams, so that any number of them has the workload's mix of queries.
func draw(users []workload.User, count int, seed uint64) []workload.User {
	id := func(user workload.User) int {
		n, _ := strconv.Atoi(subOf(user)) // Tallyhouse's are numbers.
		return n
	}
	sorted := slices.SortedFunc(slices.Values(users), func(a, b workload.User) int { return cmp.Compare(id(a), id(b)) })
	teams := slices.Collect(slices.Chunk(sorted, teamSize))
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(teams), func(a, b int) { teams[a], teams[b] = teams[b], teams[a] })
	return slices.Concat(teams...)[:count]
}
