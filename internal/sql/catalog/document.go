package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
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
	if err := c.restoreNewerKeys(); err != nil {
		return nil, fmt.Errorf("reading the catalog's %s: %w", newerKeys, err)
	}
	if secret, found := strings.CutPrefix(c.SearchVersion, orderSecret); found {
		c.OrderSecret, c.SearchVersion = secret, ""
	}
	c.disownAltered()
	return &c, nil
}

// newerKeys is listed with the settings, and repeats the document's keys for Accepted, Facts and Minor.
const newerKeys = "newer_keys"

// restoreNewerKeys brings back what a node of 0.3.0 has dropped from a catalog that it logged or saved. One from
// that release's own setup names no minor release, and gets that which 0.3.0 answered as.
func (c *Catalog) restoreNewerKeys() error {
	if c.Release == 0 || c.Facts != nil || c.Minor != 0 {
		return nil
	}
	if listed, ok := c.Settings[newerKeys]; ok {
		return json.Unmarshal([]byte(listed.Value), c)
	}
	c.Minor = max(November2026[c.Release]-1, 0)
	return nil
}

// Encode writes the document that Decode reads.
//
// A node of 0.3.0 drops OrderSecret, and nobody describes the stand-in again. So its secret is repeated in a field that it has no use for.
func (c *Catalog) Encode() ([]byte, error) {
	if c.Release == 0 && c.OrderSecret != "" {
		c = new(*c)
		c.SearchVersion = orderSecret + c.OrderSecret
	}
	return json.Marshal(c)
}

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
