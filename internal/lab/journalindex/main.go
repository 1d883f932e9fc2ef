// Journalindex writes the journal's two indexes from its entries. Run it in the repository's root:
//
//	go run ./internal/lab/journalindex
package main

import (
	"cmp"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
)

const (
	indexName = "README.md"
	// unsorted is the topic of a decision that names none.
	unsorted = "Other"
)

var heads = map[string]string{
	"journal": `# The journal

Each entry records one decision: the problem, the options with their numbers, what failed, and why one won. [Bugs](bugs/README.md) have entries of their own.
Entries describe the code of their time. [The manual](../README.md#documentation) describes today's.

An entry starts with its title, and then a line such as ` + "`Topic: The cluster`. `go run ./internal/lab/journalindex`" + ` writes this page.
`,
	"journal/bugs": `# The journal's bugs

Each entry has one bug's cause, and what was tried. [Known issues](../../docs/known-issues.md) lists those that are open.
` + "`go run ./internal/lab/journalindex`" + ` writes this page.
`,
}

var opening = regexp.MustCompile(`\A# (.+)\n(?:\nTopic: (.+)\n)?`)

type entry struct{ topic, name, title string }

func main() {
	for dir := range heads {
		page, err := index(os.DirFS("."), dir)
		if err == nil {
			err = os.WriteFile(path.Join(dir, indexName), []byte(page), 0o644)
		}
		if err != nil {
			log.Fatal(err)
		}
	}
}

// index lists a folder's entries, by topic if any names one.
func index(root fs.FS, dir string) (string, error) {
	entries, err := readEntries(root, dir)
	if err != nil {
		return "", err
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.topic, b.topic) })
	byTopic := slices.ContainsFunc(entries, func(e entry) bool { return e.topic != unsorted })

	var page strings.Builder
	page.WriteString(heads[dir])
	for i, e := range entries {
		if i == 0 || e.topic != entries[i-1].topic {
			page.WriteString("\n")
			if byTopic {
				fmt.Fprintf(&page, "## %s\n\n", e.topic)
			}
		}
		fmt.Fprintf(&page, "- [%s](%s.md): %s\n", e.name, e.name, e.title)
	}
	return page.String(), nil
}

func readEntries(root fs.FS, dir string) ([]entry, error) {
	files, err := fs.ReadDir(root, dir)
	if err != nil {
		return nil, err
	}
	var entries []entry
	for _, file := range files {
		name, isPage := strings.CutSuffix(file.Name(), ".md")
		if !isPage || file.Name() == indexName {
			continue
		}
		text, err := fs.ReadFile(root, path.Join(dir, file.Name()))
		if err != nil {
			return nil, err
		}
		found := opening.FindStringSubmatch(string(text))
		if found == nil {
			return nil, fmt.Errorf("%s/%s must start with a title, as in \"# Title\"", dir, file.Name())
		}
		entries = append(entries, entry{topic: cmp.Or(found[2], unsorted), name: name, title: found[1]})
	}
	return entries, nil
}
