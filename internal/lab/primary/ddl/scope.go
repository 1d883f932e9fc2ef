package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// source is an item of a FROM list, or the columns that a join merges.
type source struct {
	alias string
	// number tells the sources of a definition apart.
	number int
	// relation and ref are nil unless it is a table or a view.
	relation *catalog.Object
	ref      *pg.RangeVar
	aliased  bool
	fields   []field
}

// field is a column of a source. One without a name stands for any number that are not known.
type field struct {
	name string
	from *source
	// origin identifies the column whatever it is called.
	origin origin
	// column is set if the name is that of a table's or a view's column.
	column *catalog.Column
}

type origin struct{ source, place int }

// scope is what one level of a query can see.
type scope struct {
	outer   *scope
	sources []*source
	// fields are what a name alone can stand for, in the order of a star.
	fields []field
	ctes   map[string][]string
}

func named(fields []field, name string) []field {
	return slices.DeleteFunc(slices.Clone(fields), func(f field) bool { return f.name != name })
}

// resolve finds what a column reference may stand for. It gives the source alone for a whole row
// or an unknown column, and nothing if even that is not certain.
func (s *scope) resolve(path []string) (*source, []field) {
	name := path[len(path)-1]
	if len(path) > 1 {
		from := s.source(path[len(path)-2])
		if from == nil || name == "" {
			return from, nil
		}
		return from, named(from.fields, name)
	}
	for level := s; level != nil && name != ""; level = level.outer {
		switch found := named(level.fields, name); {
		case len(found) == 1:
			return found[0].from, found
		case len(found) > 1 || len(named(level.fields, "")) > 0:
			return nil, found
		}
	}
	return s.source(name), nil
}

// lacks reports whether a name is certain to be no column.
func (s *scope) lacks(name string) bool {
	return s == nil || len(named(s.fields, name))+len(named(s.fields, "")) == 0 && s.source(name) == nil && s.outer.lacks(name)
}

func (s *scope) source(alias string) *source {
	for ; s != nil && alias != ""; s = s.outer {
		switch found := slices.DeleteFunc(slices.Clone(s.sources), func(from *source) bool { return from.alias != alias }); {
		case len(found) == 1:
			return found[0]
		case len(found) > 1:
			return nil
		}
	}
	return nil
}

// rename gives a source its alias, and its first columns theirs.
func (from *source) rename(alias *pg.Alias) {
	if alias == nil {
		return
	}
	from.alias, from.aliased = alias.Aliasname, true
	for i, name := range words(alias.Colnames) {
		if i == len(from.fields) || from.fields[i].name == "" {
			from.fields = slices.Insert(from.fields, i, field{from: from, origin: origin{from.number, -1 - i}})
		}
		from.fields[i].name, from.fields[i].column = name, nil
	}
}

// pin gives a table's columns their present names as aliases, up to a field.
func (from *source) pin(last field) {
	from.ref.Alias = &pg.Alias{Aliasname: from.alias}
	for _, f := range from.fields[:slices.Index(from.fields, last)+1] {
		from.ref.Alias.Colnames = append(from.ref.Alias.Colnames, pg.MakeStrNode(f.name))
	}
}

// plain reports whether each column of the source can be named.
func (from *source) plain() bool {
	return !slices.ContainsFunc(from.fields, func(f field) bool { return f.name == "" || len(named(from.fields, f.name)) > 1 })
}

// spell gives the targets that a star over some fields stands for, or nil if it must stay.
func (s *scope) spell(fields []field) (targets []*pg.Node) {
	for len(fields) > 0 {
		f, count := fields[0], 1
		path := []*pg.Node{pg.MakeStrNode(f.from.alias), pg.MakeStrNode(f.name)}
		switch qualified := s.source(f.from.alias) == f.from; {
		case qualified && f.from.plain():
		case qualified && slices.Equal(fields[:min(len(fields), len(f.from.fields))], f.from.fields):
			path[1], count = pg.MakeAStarNode(), len(f.from.fields)
		case f.name != "" && len(named(s.fields, f.name)) == 1:
			path = path[1:]
		default:
			return nil
		}
		targets, fields = append(targets, pg.MakeResTargetNodeWithVal(pg.MakeColumnRefNode(path, 0), 0)), fields[count:]
	}
	return targets
}
