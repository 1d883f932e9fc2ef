package catalog

import (
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// Doubt marks a catalog whose roles are not known, because PostgreSQL's changed again before a reader
// could look. No result may be labelled with a position that has a doubt about its role.
type Doubt struct {
	// Roles lists the roles that may have had other answers, unless that is Everyone.
	Roles    []string `json:"roles,omitempty"`
	Everyone bool     `json:"everyone,omitempty"`
	// Answer is the commit that logged the roles again. The doubt ends there at the latest.
	Answer lsn.Position `json:"answer"`
}

// Doubts reports whether a role's answers are unknown under this catalog.
func (c *Catalog) Doubts(role string) bool {
	return c.Doubt != nil && (c.Doubt.Everyone || slices.Contains(c.Doubt.Roles, role))
}
