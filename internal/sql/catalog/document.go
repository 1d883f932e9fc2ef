package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
)

// ErrFormat says that a document is in a format that this release cannot use.
var ErrFormat = errors.New("the catalog is in another format")

// Decode reads a catalog document.
func Decode(document []byte) (*Catalog, error) {
	var c Catalog
	if err := json.Unmarshal(document, &c); err != nil {
		return nil, fmt.Errorf("reading the catalog: %w", err)
	}
	if c.Upgrade(); c.Version != Version {
		return nil, fmt.Errorf("%w: it has format %d, and this release reads format %d: run fanlight setup again", ErrFormat, c.Version, Version)
	}
	c.disownAltered()
	return &c, nil
}

// Encode writes the document that Decode reads.
func (c *Catalog) Encode() ([]byte, error) { return json.Marshal(c) }

// Table finds a table by its ID, or returns nil.
func (c *Catalog) Table(id TableID) *Table {
	for _, t := range c.Tables {
		if t.ID == id {
			c.consultRelation(t.Schema, t.Name)
			return t
		}
	}
	c.consultAnyName()
	return nil
}
