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
	return c.addSequence(&catalog.Sequence{Object: object}, s.Options)
}

// addCounter gives a serial or identity column a sequence of its own, which is the table's owner's.
func (c *change) addCounter(t *catalog.Table, index int, options []*pg.Node) error {
	column := t.Columns[index]
	object, err := c.newObject(name{t.Schema, c.chooseName(t, []string{column.Name}, "seq")}, "sequence")
	if err != nil {
		return err
	}
	handOver(&object, t.Owner)
	s := &catalog.Sequence{Object: object, Table: t.ID, Column: index}
	if err := cmp.Or(setSequenceType(s, column.Type), c.addSequence(s, options)); err != nil {
		return err
	}
	column.NotNull = true
	column.Default = "nextval('" + strings.ReplaceAll(Qualified(&s.Object), "'", "''") + "')"
	return nil
}

// typeLimits is the range of a sequence's type.
func typeLimits(s *catalog.Sequence) (lowest, highest int64) {
	highest = integerLimits[cmp.Or(s.Type, value.BaseInt8)]
	return -highest - 1, highest
}

// setSequenceType moves the limits that were those of a type along with it.
func setSequenceType(s *catalog.Sequence, t value.Type) error {
	if integerLimits[t.Base] == 0 || t.Array {
		return sqlerr.New(sqlerr.InvalidParameterValue, "the type of a sequence or an identity column must be smallint, integer, or bigint")
	}
	s.Type = t.Base
	for _, limit := range integerLimits {
		lowest, highest := typeLimits(s)
		if s.Max == limit {
			s.Max = highest
		}
		if s.Min == -limit-1 {
			s.Min = lowest
		}
	}
	return nil
}

func (c *change) restart(s *catalog.Sequence, next int64) {
	s.Restart = &catalog.Restart{Counter: c.nextID(), First: next}
}

func (c *change) addSequence(s *catalog.Sequence, options []*pg.Node) error {
	s.ID, s.Increment = c.nextID(), 1
	c.cat.StandIn.Sequences = append(c.cat.StandIn.Sequences, s)
	return c.setSequenceOptions(s, options, true)
}

func (c *change) alterSequence(stmt *pg.AlterSeqStmt) error {
	n := relationName(stmt.Sequence)
	s := c.sequence(n)
	if err := c.ownRelation(n, s != nil, "sequence"); err != nil {
		return ignoreMissing(err, stmt.MissingOk)
	}
	return c.setSequenceOptions(s, stmt.Options, false)
}

func (c *change) setIdentity(t *catalog.Table, column int, options []*pg.Node) error {
	s := c.counter(t, column)
	if s == nil || t.Columns[column].Identity == "" {
		return sqlerr.New(wrongObjectType, "column %q of relation %q is not an identity column", t.Columns[column].Name, t.Name)
	}
	return c.setSequenceOptions(s, options, false)
}

func checkSequence(s *catalog.Sequence) error {
	switch lowest, highest := typeLimits(s); {
	case s.Min < lowest || s.Max > highest:
		return sqlerr.New(sqlerr.InvalidParameterValue, "a limit of sequence %q is out of range for its type", s.Name)
	case s.Increment == 0 || s.Min >= s.Max || s.Start < s.Min || s.Start > s.Max:
		return sqlerr.New(sqlerr.InvalidParameterValue, "sequence %q needs an INCREMENT that is not zero, and a START between MINVALUE and MAXVALUE", s.Name)
	}
	return nil
}

// setSequenceOptions takes the numbers in the order in which their defaults depend on each other.
func (c *change) setSequenceOptions(s *catalog.Sequence, options []*pg.Node, isNew bool) (err error) {
	numbers := map[string]*pg.DefElem{}
	for _, node := range options {
		switch option := node.GetDefElem(); option.Defname {
		case "increment", "minvalue", "maxvalue", "start", "restart":
			numbers[option.Defname] = option
		default:
			err = cmp.Or(err, c.setSequenceOption(s, option))
		}
	}
	set := func(field *int64, name string, ascending, descending int64) {
		switch option := numbers[name]; {
		case option.GetArg() != nil:
			v, parseErr := value.Parse(value.Of(value.BaseInt8), OptionText(option.Arg))
			*field, err = v.Int(), cmp.Or(err, parseErr)
		case option == nil && !isNew:
		case s.Increment > 0:
			*field = ascending
		default:
			*field = descending
		}
	}
	lowest, highest := typeLimits(s)
	counter, first := s.Counter()
	set(&s.Increment, "increment", 1, 1)
	set(&s.Min, "minvalue", 1, lowest)
	set(&s.Max, "maxvalue", highest, -1)
	set(&s.Start, "start", s.Min, s.Max)
	switch {
	case numbers["restart"] != nil:
		if set(&first, "restart", s.Start, s.Start); err == nil && (first < s.Min || first > s.Max) {
			return sqlerr.New(sqlerr.InvalidParameterValue, "sequence %q needs a RESTART between MINVALUE and MAXVALUE", s.Name)
		}
		c.restart(s, first)
	case len(numbers) > 0 && !isNew: // As in PostgreSQL, a rollback takes back what is then done with it.
		c.restart(s, first)
		c.Continued[s.Restart.Counter] = cmp.Or(c.Continued[counter], counter)
	}
	return cmp.Or(err, checkSequence(s))
}

func (c *change) setSequenceOption(s *catalog.Sequence, option *pg.DefElem) error {
	switch {
	case option.Defname == "cache", option.Defname == "cycle" && OptionText(option.Arg) == "false":
	case option.Defname == "as":
		t, err := planner.ResolveType(c.cat, c.role.Name, option.Arg.GetTypeName())
		return cmp.Or(err, setSequenceType(s, t))
	case option.Defname == "sequence_name":
		s.Name = dottedName(option.Arg.GetList().Items).name
	case option.Defname == "generated":
		c.cat.Table(s.Table).Columns[s.Column].Identity = identityKind(string(option.Arg.GetInteger().Ival))
	case option.Defname == "owned_by":
		return c.attachSequence(s, option.Arg.GetList().Items)
	default:
		return sqlerr.Unsupported("the sequence option %s", strings.ToUpper(option.Defname))
	}
	return nil
}

func (c *change) attachSequence(s *catalog.Sequence, column []*pg.Node) error {
	last := len(column) - 1
	s.Table, s.Column = 0, 0
	if last == 0 { // OWNED BY NONE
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
