package logical

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Rows tie by their keys. An order by a key that the user may not read would rank it, so a keyed hash of it goes first.
//
// The ties of a relation never depend on what is read from it. Two readers of the same rows would otherwise
// meet them in different orders, and their lists and limits would not pair.

// Veil hashes the keys of one table, or of all groups, inside one view or function.
type Veil struct {
	liftable, lasting *builtin.Func
	// labels are those of LiftWhere.
	labels []Labels
}

const liftedName = "no tie hash"

// NewVeil makes one whose order tells nothing to whoever lacks the secret, and is unrelated to that under any other salt.
func NewVeil(secret, salt string) *Veil {
	return &Veil{liftable: keyedHash(secret, "key", salt), lasting: keyedHash(secret, "values", salt)}
}

func keyedHash(parts ...string) *builtin.Func {
	seed := sha256.Sum256(fmt.Appendf(nil, "%q", parts))
	// Plans and indexes are told apart by the names of their functions. The tag gives nothing of the key.
	key, tag := seed[:16], seed[16:]
	return &builtin.Func{Name: fmt.Sprintf("%s%x", plan.TieHash, tag), Infallible: true, Eval: func(args []value.Value) (value.Value, error) {
		var scratch [128]byte
		sum := sha256.Sum256(append(append(scratch[:0], key...), value.NewRow(args...)...))
		return value.Int(int64(binary.LittleEndian.Uint64(sum[:]))), nil
	}}
}

// Lift is for keys that turn out to be shown. It also voids the hashes that Over has made, so it must come before lowering.
func (v *Veil) Lift() {
	*v.liftable = builtin.Func{Name: liftedName, Infallible: true, Eval: func([]value.Value) (value.Value, error) { return value.Null, nil }}
}

// Hides reports whether there is a veil, and it has not been lifted.
func (v *Veil) Hides() bool { return v != nil && v.liftable.Name != liftedName }

// Hashes gives those that are in force, that of Over first.
func (v *Veil) Hashes() []*builtin.Func {
	if v.Hides() {
		return []*builtin.Func{v.liftable, v.lasting}
	}
	return []*builtin.Func{v.lasting}
}

// Made reports whether e is a hash that Over or Before gave.
func (v *Veil) Made(e Expr) bool {
	call, ok := e.(*plan.Call)
	return ok && call.Func == v.liftable
}

// Over gives the ties for a key. The Veil may be nil.
func (v *Veil) Over(key []Expr) []Expr {
	if !v.Hides() {
		return key
	}
	return hashed(v.liftable, key)
}

// Before gives the hash alone, or nothing, for an order that has other keys behind it.
func (v *Veil) Before(key []Expr) []Expr {
	if !v.Hides() || len(key) == 0 {
		return nil
	}
	return v.Over(key)[:1:1]
}

// OverOther is Over for values that stay hidden even if the veil is lifted.
func (v *Veil) OverOther(values []Expr) []Expr { return hashed(v.lasting, values) }

// hashed keeps the values too, for the rare hashes that collide.
func hashed(hash *builtin.Func, values []Expr) []Expr {
	if len(values) == 0 {
		return nil
	}
	return append([]Expr{&plan.Call{Func: hash, Args: slices.Clone(values)}}, values...)
}

// Hashed gives the values of which e is a Veil's hash, or nil.
func Hashed(e Expr) []Expr {
	if plan.IsTieHash(e) {
		return e.(*plan.Call).Args
	}
	return nil
}

// IsLifted reports whether e was the hash of a Veil that has since been lifted.
func IsLifted(e Expr) bool {
	call, ok := e.(*plan.Call)
	return ok && call.Func.Name == liftedName
}

// Hidden is the origin of a Var inside a view or a function that reads with other rights than the subscriber's.
type Hidden struct {
	Veil *Veil
	// Key has the Vars of its table's key, if it is a column of a table that has one.
	Key []*Var
}

// Key gives the columns that tell the scan's rows apart. In a table without a key, those are all that are stored.
func (r *Scan) Key() (key []*Var) {
	if len(r.Table.Key) > 0 {
		return Each(r.Table.Key, func(i int) *Var { return r.Vars[i] })
	}
	return r.stored()
}

func (r *Scan) stored() (columns []*Var) {
	for i, c := range r.Table.Columns {
		if !c.Blank() && c.Generated == "" {
			columns = append(columns, r.Vars[i])
		}
	}
	return columns
}

func isUngranted(v *Var) bool { return v.Ungranted }

// Ties gives what orders the scan's rows when nothing else does. A user who reads with their own rights cannot tell apart
// the rows that agree in all granted columns, so there those go before a key that is not granted, and no hash is needed.
func (r *Scan) Ties() []Expr {
	key := r.Key()
	switch {
	case len(key) > 0 && key[0].Hidden != nil:
		return key[0].Hidden.Veil.Over(Exprs(key))
	case slices.ContainsFunc(key, isUngranted):
		granted := slices.DeleteFunc(r.stored(), isUngranted)
		key = slices.Concat(granted, slices.DeleteFunc(key, func(v *Var) bool { return slices.Contains(granted, v) }))
	}
	return Exprs(key)
}

// Ties gives what orders the groups. Under a Veil, those that each come from one row of a table are in that table's order.
func (r *Group) Ties() (ties []Expr) {
	keys := defined(r.Keys)
	if r.Veil == nil {
		return Exprs(keys)
	}
	var others, implied []Expr
	all := SetOf(keys)
	for _, v := range keys {
		switch h := v.Hidden; {
		case h == nil || len(h.Key) == 0 || !SetOf(h.Key).Within(all):
			others = append(others, v)
		case v == h.Key[0]:
			ties = append(ties, h.Veil.Over(Exprs(h.Key))...)
		case !slices.Contains(h.Key, v):
			implied = append(implied, v)
		}
	}
	return slices.Concat(ties, r.Veil.Over(others), implied)
}

// Ties gives what orders the rows, which come round by round.
func (r *Recursive) Ties() []Expr {
	last := len(r.Vars) - 1
	return append(r.Rounds(), r.Veil.Over(Exprs(r.Vars[:last]))...)
}

// Rounds gives what orders the rounds.
func (r *Recursive) Rounds() []Expr {
	return append(r.Places.Before(Exprs(r.Vars)), r.Vars[len(r.Vars)-1])
}

// Ties gives what orders the function's rows.
func (r *Expand) Ties() []Expr { return r.Places.Over(Exprs(r.Vars[len(r.Vars)-1:])) }

// HidesBranch reports whether the branch that a row is in could tell what the user may not read of it.
func (r *Union) HidesBranch() bool {
	return r.OneTable && slices.ContainsFunc(r.Vars, func(v *Var) bool { return v.Ungranted || v.Hidden != nil })
}

// BreakTies appends to an order those of some ties that can still order anything. The rows of a function keep their own direction.
func BreakTies(order []Sort, ties []Expr, descending bool) []Sort {
	total, keys := slices.Clip(order), Keys(order)
	isNew := func(e Expr) bool { return !slices.Contains(keys, e) }
	for _, e := range ties {
		if values := Hashed(e); !isNew(e) || values != nil && !slices.ContainsFunc(values, isNew) {
			continue
		}
		v, isVar := e.(*Var)
		down := descending && (!isVar || !v.Ordinal)
		total, keys = append(total, Sort{Expr: e, Descending: down, NullsFirst: down}), append(keys, e)
	}
	return total
}
