package source

import (
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/follow/source/wal"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// doubt says whose answers may differ, somewhere inside the span, from what its catalogs give.
func (s *span) doubt() *catalog.Doubt {
	doubt := &catalog.Doubt{Answer: s.entries[len(s.entries)-1].Position, Everyone: true}
	catalogs := []*catalog.Catalog{s.before}
	for _, e := range s.entries {
		if cat := lastCatalog(nil, e); cat != nil {
			catalogs = append(catalogs, cat)
		}
	}
	h := newRoleHistory(catalogs)
	if !h.trace(s.changes) || h.settingsChanged() || s.ownersChanged() ||
		slices.ContainsFunc(catalogs, func(cat *catalog.Catalog) bool { return cat.Doubt != nil && cat.Doubt.Everyone }) {
		return doubt
	}
	if roles := h.affected(); !slices.ContainsFunc(roles, func(name string) bool { return h.lends[name] }) {
		doubt.Roles, doubt.Everyone = roles, false
	}
	return doubt
}

// roleHistory is what is known of the roles in a span: its catalogs, and what its commits touched.
// What only one commit touched had no other values than the catalogs show.
type roleHistory struct {
	catalogs []*catalog.Catalog
	// versions has a role as each catalog describes it, or fewer if it is missing from some.
	versions map[string][]*catalog.Role
	// named holds the roles that own something, or that a grant or a policy names. Those in lends
	// own a view or a function, through which other roles' queries use their privileges.
	named, lends map[string]bool

	// These count the commits that touched a role's row, its row or its memberships, any settings, and the
	// database's row.
	rowTouches, touches              map[wal.Key]int
	settingsTouches, databaseTouches int
	newSettings                      bool
	// members holds the roles whose memberships were touched.
	members map[wal.Key]bool
}

func newRoleHistory(catalogs []*catalog.Catalog) *roleHistory {
	h := &roleHistory{
		catalogs: catalogs, versions: map[string][]*catalog.Role{}, named: map[string]bool{}, lends: map[string]bool{},
		rowTouches: map[wal.Key]int{}, touches: map[wal.Key]int{}, members: map[wal.Key]bool{},
	}
	for _, cat := range catalogs {
		h.add(cat)
	}
	return h
}

// trace counts what the commits touched, and reports whether it could name all of it.
func (h *roleHistory) trace(commits []wal.Commit) bool {
	names := map[uint32]string{}
	for name, versions := range h.versions {
		for _, role := range versions {
			names[role.ID] = name
		}
	}
	var keys []wal.Key
	for _, id := range slices.Sorted(maps.Keys(names)) {
		keys = append(keys, wal.KeyOf(id))
	}
	for _, c := range commits {
		keys = append(keys, c.Roles...) // Some may have been there only for a while.
	}
	memberships := make([][]wal.Membership, len(commits))
	for i, c := range commits {
		var complete bool
		if memberships[i], complete = c.Memberships(keys); !complete {
			return false
		}
		for _, m := range memberships[i] {
			h.members[m.Member] = true
		}
		for _, key := range slices.Compact(slices.Sorted(slices.Values(c.Roles))) {
			h.rowTouches[key]++
		}
	}
	idle := map[wal.Key]bool{}
	for id, name := range names {
		idle[wal.KeyOf(id)] = h.idle(name) && len(h.versions[name]) == len(h.catalogs)
	}
	for i, c := range commits {
		h.count(&c, slices.DeleteFunc(memberships[i], func(m wal.Membership) bool { return idle[m.Role] }))
	}
	return true
}

func (h *roleHistory) count(c *wal.Commit, memberships []wal.Membership) {
	if c.Settings {
		h.settingsTouches++
		h.newSettings = h.newSettings || c.NewSettings
	}
	if c.Database {
		h.databaseTouches++
	}
	touched := map[wal.Key]bool{}
	for _, key := range c.Roles {
		touched[key] = true
	}
	for _, m := range memberships {
		touched[m.Member] = true
	}
	for key := range touched {
		h.touches[key]++
	}
}

// idle reports whether being a member of a role gave nothing throughout. Before version 16, a role
// may have inherited between two changes to its row.
func (h *roleHistory) idle(name string) bool {
	return !h.named[name] && !slices.ContainsFunc(h.versions[name], func(role *catalog.Role) bool {
		return len(role.Inherits) > 0 || h.members[wal.KeyOf(role.ID)] || h.rowTouches[wal.KeyOf(role.ID)] > 1
	})
}

func (h *roleHistory) settingsChanged() bool {
	first := h.catalogs[0]
	return h.databaseTouches > 1 || slices.ContainsFunc(h.catalogs, func(cat *catalog.Catalog) bool {
		touched := h.newSettings || cat.Trigger.SettingsStamp != first.Trigger.SettingsStamp
		return touched && h.settingsTouches > 1 || !maps.Equal(cat.Settings, first.Settings)
	})
}

// sameRow reports whether a role was there throughout, with the same attributes.
func (h *roleHistory) sameRow(name string) bool {
	versions := h.versions[name]
	first := versions[0]
	return len(versions) == len(h.catalogs) && h.rowTouches[wal.KeyOf(first.ID)] <= 1 &&
		!slices.ContainsFunc(versions, func(role *catalog.Role) bool {
			return role.ID != first.ID || role.Superuser != first.Superuser || role.BypassRLS != first.BypassRLS
		})
}

func (h *roleHistory) sameMemberships(name string) bool {
	inherited := func(role *catalog.Role) []string { return slices.DeleteFunc(slices.Clone(role.Inherits), h.idle) }
	first := h.versions[name][0]
	return h.touches[wal.KeyOf(first.ID)] <= 1 &&
		!slices.ContainsFunc(h.versions[name], func(role *catalog.Role) bool { return !slices.Equal(inherited(role), inherited(first)) })
}

// affected lists the roles that changed, and those that inherit from them.
func (h *roleHistory) affected() []string {
	var pending []string
	for _, cat := range h.catalogs {
		if cat.Doubt != nil {
			pending = append(pending, cat.Doubt.Roles...)
		}
	}
	heirs := map[string][]string{}
	for name, versions := range h.versions {
		if !h.sameRow(name) || !h.sameMemberships(name) {
			pending = append(pending, name)
		}
		for _, role := range versions {
			for _, parent := range role.Inherits {
				heirs[parent] = append(heirs[parent], name)
			}
		}
	}
	affected := map[string]bool{}
	for ; len(pending) > 0; pending = pending[1:] {
		if name := pending[0]; !affected[name] {
			affected[name], pending = true, append(pending, heirs[name]...)
		}
	}
	// A superuser's memberships make no difference to it.
	maps.DeleteFunc(affected, func(name string, _ bool) bool {
		return len(h.versions[name]) > 0 && h.versions[name][0].Superuser && h.sameRow(name) && !h.catalogs[0].Doubts(name)
	})
	return slices.Sorted(maps.Keys(affected))
}

func (h *roleHistory) add(cat *catalog.Catalog) {
	for _, role := range cat.Roles {
		h.versions[role.Name] = append(h.versions[role.Name], role)
	}
	for _, schema := range cat.Schemas {
		h.addObject(&schema.Object, nil, false)
	}
	for _, function := range cat.Functions {
		h.addObject(&function.Object, nil, function.SecurityDefiner)
	}
	for _, view := range cat.Views {
		h.addObject(&view.Object, view.Columns, !view.SecurityInvoker)
	}
	for _, table := range cat.Tables {
		h.addObject(&table.Object, table.Columns, false)
		for _, policy := range table.Policies {
			for _, role := range policy.Roles {
				h.named[role] = true
			}
		}
	}
}

func (h *roleHistory) addObject(object *catalog.Object, columns []*catalog.Column, lends bool) {
	h.named[object.Owner], h.lends[object.Owner] = true, h.lends[object.Owner] || lends
	grants := slices.Clone(object.Grants)
	for _, column := range columns {
		grants = append(grants, column.Grants...)
	}
	for _, grant := range grants {
		h.named[grant.Role] = true
	}
}
