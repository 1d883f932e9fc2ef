package logical

import "slices"

// Recursive is a plan.Recurse. The last of its Vars is the depth.
type Recursive struct {
	Vars []*Var
	// Previous is the row that Step is run for.
	Previous   []*Var
	Seed, Step Branch
	Distinct   bool
	// Veil is set if the columns may be hidden from the user.
	Veil *Veil
	// Places is set if the depth may be.
	Places *Veil
}

// Exposed implements Rel.
func (r *Recursive) Exposed() []*Var { return r.Vars }

func (r *Recursive) defined() []*Var { return slices.Concat(r.Vars, r.Previous) }
