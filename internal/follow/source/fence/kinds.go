package fence

import (
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// The kinds of thing that the rows of systemCatalogs bear on.
const (
	kindRelation        = "relation"        // a table or a view
	kindDetail          = "detail"          // of a table, such as an index
	kindOther           = catalog.OtherKind // an index or a sequence that has no readable namesake, or a search configuration or dictionary that is refused
	kindName            = "name"            // a function, type, operator, collation or schema
	kindMissing         = "missing"         // as kindName, but none of its sort has that name now
	kindMissingRelation = "missingrelation" // any relation, while no table or view has that name
	kindCast            = "cast"            // by a type's name
	kindOrder           = "order"           // by a type's name
	kindBuiltin         = "builtin"         // any collation, type or cast that the server came with, or the number of its routines
	kindEdited          = "edited"          // any function or operator that the server came with, which counts by its name too
	kindRole            = "role"            // with its memberships
	kindAnyRole         = "anyrole"         // one that cannot be named
	kindRoleName        = "rolename"        // which role has it
	kindOwner           = "owner"           // of the database
	kindSettings        = "settings"        // of a role, or without a name of everyone
	kindRow             = "row"             // one without an OID, by its place in an index, a slash and the rest of its key
	kindSetup           = "setup"           // what describes the database, and the operator's options
	kindExtension       = "extension"       // any, with its members, or a language or a template
	kindPublication     = "publication"     // any
	kindUnclaimed       = "unclaimed"       // any other row, by its catalog's name
)

// rule says whom the changes of one kind bear on. What it leaves out is as wide as can be, so a kind without a rule
// doubts everyone and has everything described again.
type rule struct {
	// narrow gives all that may have been otherwise than a look's two descriptions show.
	narrow func(f *finding, after *catalog.Catalog) *catalog.Doubt
	// widest gives all that some names could bear on, with nothing else known.
	widest func(names []string) *catalog.Doubt
	// scoped is set if finding.scope finds all descriptions that the kind can change.
	scoped bool
}

var rules = map[string]rule{
	kindRelation:        {(*finding).relationsDoubt, namesDoubt, true},
	kindName:            {(*finding).otherNamesDoubt, namesDoubt, true},
	kindMissing:         {widest: missingDoubt, scoped: true},
	kindMissingRelation: {widest: namesDoubt, scoped: true},
	kindOther:           {(*finding).othersDoubt, noDoubt, true},
	kindOrder:           {widest: namesDoubt, scoped: true},
	kindCast:            {narrow: (*finding).castsDoubt, scoped: true},
	kindRole:            {widest: rolesDoubt, scoped: true},
	kindAnyRole:         {widest: anyRoleDoubt},
	kindOwner:           {(*finding).ownerDoubt, anyRoleDoubt, true},
	kindSettings:        {(*finding).presetsDoubt, settingsDoubt, true},

	// PostgreSQL answers alike in every state of these, so only the descriptions count.
	kindDetail:    {widest: noDoubt, scoped: true},
	kindExtension: {widest: noDoubt},
	kindSetup:     {widest: noDoubt},
	// A table whose changes may be missing from the log is marked, which holds up its readers.
	kindPublication: {narrow: func(*finding, *catalog.Catalog) *catalog.Doubt { return nil }, scoped: true},
	// Each row of these has another kind too.
	kindEdited:   {widest: noDoubt, scoped: true},
	kindRoleName: {widest: noDoubt, scoped: true},
	kindRow:      {widest: noDoubt, scoped: true},
}

// doubt gives all that the changes bear on. Each kind doubts everyone, unless its rule proves less. With no look, f is nil.
func (c changes) doubt(f *finding, after *catalog.Catalog) (all *catalog.Doubt) {
	for _, kind := range slices.Sorted(maps.Keys(c)) {
		doubt := everyoneDoubt()
		if r := rules[kind]; f != nil && r.narrow != nil {
			doubt = r.narrow(f, after)
		} else if r.widest != nil {
			doubt = r.widest(c[kind])
		}
		all = all.Join(doubt)
	}
	return all
}

// scoped reports whether it is enough to describe what finding.scope finds.
func (c changes) scoped() bool {
	for kind := range c {
		if !rules[kind].scoped {
			return false
		}
	}
	return true
}

func everyoneDoubt() *catalog.Doubt {
	return &catalog.Doubt{Reason: catalog.ReasonSchema, Everyone: true}
}

func noDoubt([]string) *catalog.Doubt { return nil }

func anyRoleDoubt([]string) *catalog.Doubt {
	return &catalog.Doubt{Reason: catalog.ReasonRoles, Everyone: true}
}

func namesDoubt(names []string) *catalog.Doubt {
	if len(names) == 0 {
		return nil
	}
	return &catalog.Doubt{Reason: catalog.ReasonSchema, Names: distinct(names)}
}

func rolesDoubt(roles []string) *catalog.Doubt {
	return &catalog.Doubt{Reason: catalog.ReasonRoles, Roles: distinct(roles)}
}

// settingsDoubt gives all who run under the settings of some roles. The empty name is everyone's.
func settingsDoubt(roles []string) *catalog.Doubt {
	switch {
	case len(roles) == 0:
		return nil
	case slices.Contains(roles, ""):
		return &catalog.Doubt{Reason: catalog.ReasonSettings, Everyone: true}
	}
	return &catalog.Doubt{Reason: catalog.ReasonSettings, Roles: distinct(roles)}
}

func distinct(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
