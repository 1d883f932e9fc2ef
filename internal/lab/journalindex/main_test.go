package main

import (
	"strings"
	"testing"
	"testing/fstest"
)

func TestEntriesAreListedByTopicAndName(t *testing.T) {
	root := fstest.MapFS{
		"journal/README.md":   {Data: []byte("an old index")},
		"journal/chart.svg":   {Data: []byte("<svg/>")},
		"journal/a.md":        {Data: []byte("# Apples\n\nTopic: Trees\n\nText.\n")},
		"journal/b.md":        {Data: []byte("# Beans\n\nText.\n")},
		"journal/c.md":        {Data: []byte("# Cherries\n\nTopic: Trees\n")},
		"journal/bugs/one.md": {Data: []byte("# A worm\n")},
	}
	for dir, want := range map[string]string{
		"journal":      "\n## Other\n\n- [b](b.md): Beans\n\n## Trees\n\n- [a](a.md): Apples\n- [c](c.md): Cherries\n",
		"journal/bugs": "\n- [one](one.md): A worm\n",
	} {
		if page, err := index(root, dir); err != nil || page != heads[dir]+want {
			t.Errorf("the index of %s is %q, %v", dir, page, err)
		}
	}
}

func TestAnEntryWithoutATitleIsNamed(t *testing.T) {
	_, err := index(fstest.MapFS{"journal/a.md": {Data: []byte("Text.\n")}}, "journal")
	if err == nil || !strings.Contains(err.Error(), "journal/a.md") {
		t.Errorf("got %v", err)
	}
}
