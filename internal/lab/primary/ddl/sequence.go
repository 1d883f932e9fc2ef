package ddl

import (
	"cmp"
	"math"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

var integerLimits = map[value.Base]int64{value.BaseInt2: math.MaxInt16, value.BaseInt4: math.MaxInt32, value.BaseInt8: math.MaxInt64}

func (c *change) createSequence(s *pg.CreateSeqStmt) error {
	object, err := c.newRelation(s.Sequence, "sequence")
	if err != nil {
		return ignoreDuplicate(err, s.IfNotExists)
	}
	return c.addSequence(&catalog.Sequence{Object: object, Max: math.MaxInt64}, s.Options)
}

// addCounter gives a serial or identity column a sequence of its own.
func (c *change) addCounter(t *catalog.Table, index int, options []*pg.Node) error {
	column := t.Columns[index]
	limit, ok := integerLimits[column.Type.Base]
	if !ok || column.Type.Array {
		return sqlerr.New(sqlerr.InvalidParameterValue, "identity column type must be smallint, integer, or bigint")
	}
	object, err := c.newObject(name{t.Schema, c.chooseName(t, []string{column.Name}, "seq")}, "sequence")
	if err != nil {
		return err
	}
	s := &catalog.Sequence{Object: object, Max: limit, Table: t.ID, Column: index}
	if err := c.addSequence(s, options); err != nil {
		return err
	}
	column.NotNull = true
	column.Default = "nextval('" + strings.ReplaceAll(Qualified(&s.Object), "'", "''") + "')"
	return nil
}

func (c *change) addSequence(s *catalog.Sequence, options []*pg.Node) error {
	s.ID, s.Increment, s.Min = c.nextID(), 1, 1
	c.cat.StandIn.Sequences = append(c.cat.StandIn.Sequences, s)
	has := func(name string) bool {
		return slices.ContainsFunc(options, func(n *pg.Node) bool { return n.GetDefElem().Defname == name && n.GetDefElem().Arg != nil })
	}
	if err := c.setSequenceOptions(s, options); err != nil {
		return err
	}
	if s.Increment < 0 && !has("minvalue") {
		s.Min = math.MinInt64
	}
	if s.Increment < 0 && !has("maxvalue") {
		s.Max = -1
	}
	if !has("start") {
		if s.Start = s.Min; s.Increment < 0 {
			s.Start = s.Max
		}
	}
	return checkSequence(s)
}

func (c *change) alterSequence(stmt *pg.AlterSeqStmt) error {
	n := relationName(stmt.Sequence)
	s := c.sequence(n)
	if err := c.ownRelation(n, s != nil, "sequence"); err != nil {
		return ignoreMissing(err, stmt.MissingOk)
	}
	return cmp.Or(c.setSequenceOptions(s, stmt.Options), checkSequence(s))
}

func (c *change) setIdentity(t *catalog.Table, column int, options []*pg.Node) error {
	s := c.counter(t, column)
	if s == nil || t.Columns[column].Identity == "" {
		return sqlerr.New(wrongObjectType, "column %q of relation %q is not an identity column", t.Columns[column].Name, t.Name)
	}
	return cmp.Or(c.setSequenceOptions(s, options), checkSequence(s))
}

func checkSequence(s *catalog.Sequence) error {
	if s.Increment == 0 || s.Min >= s.Max || s.Start < s.Min || s.Start > s.Max {
		return sqlerr.New(sqlerr.InvalidParameterValue, "sequence %q needs an INCREMENT that is not zero, and a START between MINVALUE and MAXVALUE", s.Name)
	}
	return nil
}

func (c *change) setSequenceOptions(s *catalog.Sequence, options []*pg.Node) error {
	for _, node := range options {
		if err := c.setSequenceOption(s, node.GetDefElem()); err != nil {
			return err
		}
	}
	return nil
}

func (c *change) setSequenceOption(s *catalog.Sequence, option *pg.DefElem) error {
	text, next := OptionText(option.Arg), s.Start
	numbers := map[string]*int64{"start": &s.Start, "increment": &s.Increment, "minvalue": &s.Min, "maxvalue": &s.Max, "restart": &next}
	switch field := numbers[option.Defname]; {
	case field != nil && option.Arg != nil:
		v, err := value.Parse(value.Of(value.BaseInt8), text)
		if err != nil {
			return err
		}
		*field = v.Int()
	case field != nil, option.Defname == "cache", option.Defname == "cycle" && text == "false":
	case option.Defname == "as":
		t, err := planner.ResolveType(c.cat, option.Arg.GetTypeName())
		s.Max = min(s.Max, integerLimits[t.Base])
		return err
	case option.Defname == "sequence_name":
		s.Name = dottedName(option.Arg.GetList().Items).name
	case option.Defname == "generated":
		c.cat.Table(s.Table).Columns[s.Column].Identity = identityKind(string(option.Arg.GetInteger().Ival))
	case option.Defname == "owned_by":
		return c.attachSequence(s, option.Arg.GetList().Items)
	default:
		return sqlerr.Unsupported("the sequence option %s", strings.ToUpper(option.Defname))
	}
	if option.Defname == "restart" {
		c.Restarts[s.ID] = next
	}
	return nil
}

func (c *change) attachSequence(s *catalog.Sequence, column []*pg.Node) error {
	last := len(column) - 1
	if s.Table, s.Column = 0, 0; last == 0 { // OWNED BY NONE
		return nil
	}
	t, err := c.ownTable(dottedName(column[:last]))
	if err != nil {
		return err
	}
	s.Table = t.ID
	s.Column, err = findColumn(&t.Object, t.Columns, words(column)[last])
	return err
}

// dropCounters drops the sequences that some columns of a table own.
func (c *change) dropCounters(t *catalog.Table, dropped func(column int) bool) {
	c.cat.StandIn.Sequences = slices.DeleteFunc(c.cat.StandIn.Sequences, func(s *catalog.Sequence) bool {
		return s.Table == t.ID && dropped(s.Column)
	})
}

func identityKind(code string) string {
	if code == "a" {
		return "always"
	}
	return "by default"
}

// parseName reads the name of a relation that is given as text, as nextval takes it.
func parseName(text string) (name, error) {
	stmts, err := parse.Statements("TABLE " + text)
	if err == nil && len(stmts) == 1 {
		if from := stmts[0].Stmt.GetSelectStmt().GetFromClause(); len(from) == 1 {
			return relationName(from[0].GetRangeVar()), nil
		}
	}
	return name{}, sqlerr.New("42602", "invalid name syntax: %q", text)
}

// FindSequence finds a sequence by a name that is given as text.
func FindSequence(cat *catalog.Catalog, text string) (*catalog.Sequence, error) {
	n, err := parseName(text)
	s := (&change{cat: cat}).sequence(n)
	if err == nil && s == nil {
		err = sqlerr.New(sqlerr.UndefinedTable, "sequence %q does not exist", n.name)
	}
	return s, err
}

// SerialSequence finds the sequence that a column owns, or returns nil.
func SerialSequence(cat *catalog.Catalog, table, column string) (*catalog.Sequence, error) {
	n, err := parseName(table)
	if err != nil {
		return nil, err
	}
	c := &change{cat: cat}
	t := c.table(n)
	if t == nil {
		return nil, sqlerr.New(sqlerr.UndefinedTable, "relation %q does not exist", n.name)
	}
	index, err := findColumn(&t.Object, t.Columns, column)
	if err != nil {
		return nil, err
	}
	return c.counter(t, index), nil
}

func (c *change) counter(t *catalog.Table, column int) *catalog.Sequence {
	return find(c.cat.StandIn.Sequences, func(s *catalog.Sequence) bool { return s.Table == t.ID && s.Column == column })
}
