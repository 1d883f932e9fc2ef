package ddl

import (
	"hash/crc32"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Class is a row of pg_class.
type Class struct {
	OID                uint32
	Schema, Name, Kind string
}

// Classes lists all relations. Views and indexes have no ID, so their oids are hashes of their names, above all IDs.
func Classes(cat *catalog.Catalog) (all []Class) {
	named := func(schema, relation, kind string) Class {
		return Class{1<<31 | crc32.ChecksumIEEE([]byte(schema+"\x00"+relation)), schema, relation, kind}
	}
	for _, t := range cat.Tables {
		all = append(all, Class{uint32(t.ID), t.Schema, t.Name, "r"})
		for _, index := range t.Indexes {
			all = append(all, named(t.Schema, index.Name, "i"))
		}
	}
	for _, s := range cat.StandIn.Sequences {
		all = append(all, Class{uint32(s.ID), s.Schema, s.Name, "S"})
	}
	for _, v := range cat.Views {
		all = append(all, named(v.Schema, v.Name, "v"))
	}
	return all
}

// FindClass finds a relation by its name or oid, given as text.
func FindClass(cat *catalog.Catalog, text string) (Class, error) {
	all := Classes(cat)
	if i := slices.IndexFunc(all, func(c Class) bool { return strconv.FormatUint(uint64(c.OID), 10) == text }); i >= 0 {
		return all[i], nil
	}
	n, err := parseName(text)
	if err != nil {
		return Class{}, err
	}
	for _, c := range all {
		if c.Name == n.name && (c.Schema == n.schema || c.onPath() && !strings.Contains(text, ".")) {
			return c, nil
		}
	}
	return Class{}, sqlerr.New(sqlerr.UndefinedTable, "relation %q does not exist", n.name)
}

// Text is the relation's name as a regclass prints it.
func (c Class) Text() (string, error) {
	parts := []*pg.Node{pg.MakeStrNode(c.Schema), pg.MakeStrNode(c.Name)}
	if c.onPath() {
		parts = parts[1:]
	}
	return exprText(pg.MakeColumnRefNode(parts, 0))
}

// onPath reports whether the relation is found without its schema.
func (c Class) onPath() bool { return c.Schema == defaultSchema || c.Schema == "pg_catalog" }

// WithSystemTables adds the system tables that an earlier release lacked. If there are none, it returns the same catalog.
func WithSystemTables(cat *catalog.Catalog) *catalog.Catalog {
	for i, t := range Initial().Tables {
		if t.Schema == "pg_catalog" && cat.Table(t.ID) == nil {
			cat = cat.Clone()
			cat.Tables = slices.Insert(cat.Tables, min(i, len(cat.Tables)), t)
		}
	}
	return cat
}
