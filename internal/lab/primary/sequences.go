package primary

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// sequenceCache holds the sequences that a role may advance under a catalog, by their names as typed.
type sequenceCache struct {
	catalog *catalog.Catalog
	role    string
	byName  map[string]*catalog.Sequence
}

// sequence finds a sequence on which the role has one of some privileges.
func (s *Session) sequence(name string, privileges ...string) (*catalog.Sequence, error) {
	cat := s.tx.Catalog()
	def, err := ddl.FindSequence(cat, name)
	if err != nil {
		return nil, err
	}
	// An identity column takes values without a grant on its sequence.
	if t := cat.Table(def.Table); t != nil && t.Columns[def.Column].Identity != "" && slices.Contains(privileges, "USAGE") {
		return def, nil
	}
	if !slices.ContainsFunc(privileges, func(p string) bool { return cat.Authority(s.role()).May(p, &def.Object) }) {
		return nil, sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied for sequence %s", def.Name)
	}
	return def, nil
}

func (s *Session) nextval(args []value.Value) (v value.Value, err error) {
	cache, name := &s.sequences, args[0].Str()
	if cat, role := s.tx.Catalog(), s.role(); cat != cache.catalog || role != cache.role {
		*cache = sequenceCache{cat, role, map[string]*catalog.Sequence{}}
	}
	def := cache.byName[name]
	if def == nil {
		if def, err = s.sequence(name, "USAGE", "UPDATE"); err != nil {
			return v, err
		}
		cache.byName[name] = def
	}
	if err := s.mayWrite(); err != nil {
		return v, err
	}
	next, err := s.db.storage.Sequences.Next(def)
	if err == nil {
		s.currval[def.ID] = next
		s.tx.UseSequence(def.ID)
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
	def, err := s.sequence(args[0].Str(), "UPDATE")
	if err := cmp.Or(err, s.mayWrite()); err != nil {
		return value.Null, err
	}
	last := args[1].Int()
	if last < def.Min || last > def.Max {
		return value.Null, sqlerr.New(sqlerr.NumericValueOutOfRange, "setval: value %d is out of bounds for sequence %q", last, def.Name)
	}
	if len(args) == 2 || args[2].IsTrue() {
		s.currval[def.ID] = last
	} else {
		last -= def.Increment
	}
	s.db.storage.Sequences.Set(def.ID, last)
	s.tx.UseSequence(def.ID)
	return args[1], nil
}

func (s *Session) serialSequence(args []value.Value) (value.Value, error) {
	def, err := ddl.SerialSequence(s.tx.Catalog(), args[0].Str(), args[1].Str())
	if def == nil {
		return value.Null, err
	}
	return value.Text(ddl.Qualified(&def.Object)), nil
}
