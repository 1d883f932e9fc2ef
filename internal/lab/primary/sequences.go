package primary

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// sequenceUse says when a role may advance a sequence.
type sequenceUse struct {
	def *catalog.Sequence
	// denied, if set, is the error for a statement that writes none of the tables in defaults.
	denied   error
	defaults []catalog.TableID
}

// sequenceCache holds the sequences that a role has named under a catalog, by their names as typed.
type sequenceCache struct {
	catalog *catalog.Catalog
	role    string
	byName  map[string]sequenceUse
}

// sequence finds a sequence on which the role has one of some privileges. It also gives one that
// is denied, with the error.
func (s *Session) sequence(name string, privileges ...string) (*catalog.Sequence, error) {
	cat := s.tx.NewestCatalog()
	def, err := ddl.FindSequence(cat, name)
	if err != nil {
		return nil, err
	}
	return def, cmp.Or(ddl.MayUseSchema(cat, s.role(), def.Schema), s.maySequence(def, privileges...))
}

func (s *Session) maySequence(def *catalog.Sequence, privileges ...string) error {
	if !slices.ContainsFunc(privileges, func(p string) bool { return s.tx.NewestCatalog().Authority(s.role()).May(p, &def.Object) }) {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied for sequence %s", def.Name)
	}
	return nil
}

// advancing finds a sequence for nextval. A column's default needs no USAGE on the sequence's
// schema, and that of an identity column no grant at all.
func (s *Session) advancing(name string) (use sequenceUse, err error) {
	if use.def, use.denied = s.sequence(name, "USAGE", "UPDATE"); use.def == nil {
		return use, use.denied
	}
	if use.denied == nil {
		return use, nil
	}
	granted, literal := s.maySequence(use.def, "USAGE", "UPDATE") == nil, "'"+strings.ReplaceAll(name, "'", "''")+"'"
	for _, t := range s.tx.NewestCatalog().Tables {
		if slices.ContainsFunc(t.Columns, func(c *catalog.Column) bool {
			return (granted || c.Identity != "") && strings.Contains(c.Default, literal)
		}) {
			use.defaults = append(use.defaults, t.ID)
		}
	}
	return use, nil
}

// share readies a sequence that was found in cat for a write. It reports false if that must be found again.
func (s *Session) share(def *catalog.Sequence, cat *catalog.Catalog) (ok bool, err error) {
	if err = s.mayWrite(); err == nil {
		err = s.tx.ShareSequence(s.running, def)
	}
	return cat == s.tx.NewestCatalog(), err
}

func (s *Session) nextval(args []value.Value) (v value.Value, err error) {
	cache, name := &s.sequences, args[0].Str()
	if cat, role := s.tx.NewestCatalog(), s.role(); cat != cache.catalog || role != cache.role {
		*cache = sequenceCache{cat, role, map[string]sequenceUse{}}
	}
	use, known := cache.byName[name]
	if !known {
		if use, err = s.advancing(name); err != nil {
			return v, err
		}
		cache.byName[name] = use
	}
	if use.denied != nil && !s.tx.Writes(func(t *catalog.Table) bool { return slices.Contains(use.defaults, t.ID) }) {
		return v, use.denied
	}
	def := use.def
	switch ok, err := s.share(def, cache.catalog); {
	case err != nil:
		return v, err
	case !ok:
		return s.nextval(args)
	}
	next, err := s.db.storage.Sequences.Next(def)
	if err == nil {
		s.currval[def.ID] = next
		s.tx.UseSequence(def)
	}
	return value.Int(next), err
}

func (s *Session) currentValue(args []value.Value) (value.Value, error) {
	def, err := s.sequence(args[0].Str(), "USAGE", "SELECT")
	if err != nil {
		return value.Null, err
	}
	last, ok := s.currval[def.ID]
	if !ok {
		return value.Null, sqlerr.New("55000", "currval of sequence %q is not yet defined in this session", def.Name)
	}
	return value.Int(last), nil
}

func (s *Session) setval(args []value.Value) (value.Value, error) {
	cat := s.tx.NewestCatalog()
	def, err := s.sequence(args[0].Str(), "UPDATE")
	if err != nil {
		return value.Null, err
	}
	switch ok, err := s.share(def, cat); {
	case err != nil:
		return value.Null, err
	case !ok:
		return s.setval(args)
	}
	last := args[1].Int()
	if last < def.Min || last > def.Max {
		return value.Null, sqlerr.New(sqlerr.NumericValueOutOfRange, "setval: value %d is out of bounds for sequence %q", last, def.Name)
	}
	given := len(args) == 2 || args[2].IsTrue()
	if given {
		s.currval[def.ID] = last
	}
	s.db.storage.Sequences.Set(def, last, given)
	s.tx.UseSequence(def)
	return args[1], nil
}

func (s *Session) serialSequence(args []value.Value) (value.Value, error) {
	def, err := ddl.SerialSequence(s.tx.NewestCatalog(), args[0].Str(), args[1].Str())
	if def == nil {
		return value.Null, err
	}
	return value.Text(ddl.Qualified(&def.Object)), nil
}
