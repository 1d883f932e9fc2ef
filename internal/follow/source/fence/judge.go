package fence

import (
	"cmp"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/fence/gate"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// databaseOwner is the role that the database's owner is a member of.
const databaseOwner = "pg_database_owner"

// finding is what a look knows before it describes anything.
type finding struct {
	session toldSession
	// foreign is set if the stamp is another server's or another edition's, and lost has what it may not hold for this server.
	foreign bool
	lost    *catalog.Ahead
	// lone is explained in lone.go. seen is the look's snapshot, and seenUpTo is after each commit that it sees.
	lone     bool
	seen     gate.Activity
	seenUpTo lsn.Position
	// contradicted is set if an audit has found what no look has.
	contradicted bool
	// narrows is set if this look lets go of all columns that are not needed.
	narrows bool
	// mislabelled lists the enums whose stored values are not to be trusted.
	mislabelled []uint32
	// stamp is as much of the last one as holds. before has it too, until spareContents has changed that.
	stamp          *catalog.Stamp
	before         *catalog.Catalog
	versions       map[string]int64
	known, dropped map[string]string
	// floor is a transaction ID from which on all changes since the last look were made, or zero.
	floor uint32
	// words are those of the bodies in before.
	words []string
	// steady has the names of kindName that went straight from one description to the next, and unrenamed some schemas that had no other name.
	steady    map[string]bool
	unrenamed []uint32
	// passing has those of changes that dead rows have shown, and deadRows has them by catalog.
	changes, passing changes
	deadRows         map[string]changes
	newcomers        newcomers
	// affected names what holds or gives a changed type, and users the tables and views whose definitions use any of that.
	affected []string
	users    []uint32
	// earlier is the inventory of the last look, if that still holds. This look takes one if it has anything to learn.
	earlier, inventory *inventory
	shares             map[share]int64
	others             others
	// files is an inventory's Files, and slots the latest answer about those.
	files string
	slots slots
	// materialized is what materializedSQL gives, and refreshed is set by onlyRefreshed.
	materialized []uint32
	refreshed    bool
	// mayCount is set if the session may count the updates of rows, and named has those of schemas and functions.
	mayCount bool
	named    []*namedHistory
	// tables and presets have the histories of changed tables, and of roles' changed settings, as far as those are known.
	tables   map[catalog.TableID]*tableHistory
	presets  map[string][]*presetHistory
	verdicts map[catalog.TableID]tableVerdict
	// database is the history of the database's own row, if that has changed and is known.
	database rowHistory
	// unwritten has new partitions that have never had a row.
	unwritten map[catalog.TableID]bool
	respelled map[uint32]respelling
	// unlabelled has the tables in which no row has a renamed label, with the columns that could have.
	unlabelled map[catalog.TableID][]int
	// relabelled lists the enums' labels that may have been renamed, as the stamp's Spellings has them.
	relabelled []string
	// unwatched is the look's snapshot, if roles may have had other attributes unseen.
	unwatched *moment
	// retraced is what a first look has found in the physical log, once it has searched that.
	retraced *physical.LastChanges
	// rolesSteadyFrom is a position since which no role has changed, up to the look's end. It is zero if none is known.
	rolesSteadyFrom lsn.Position
	// reloaded is set if the server has read its configuration again, and unticked is the alarm's.
	reloaded bool
	unticked time.Duration
	// zones is what the last survey found.
	zones string
}

// settingsOf answers for those that a plan could read, of a role whose settings have changed.
func (f *finding) settingsOf(role string) answer {
	histories, read := f.presets[role]
	if !read || slices.Contains(f.passing[kindSettings], role) {
		return unknown
	}
	all := unchanged
	for _, h := range histories {
		all = min(all, h.judge())
	}
	return all
}

// changesLogin reports whether a new session of a role could have other settings, of those that a plan could read.
func (f *finding) changesLogin(role string) bool {
	return slices.ContainsFunc(f.changes[kindSettings], func(whose string) bool { return (whose == "" || whose == role) && f.settingsOf(whose) != unchanged })
}

// outdatesStamp reports whether a reader with the old stamp would doubt or copy what this look may have spared, or could not trust its inventory.
func (f *finding) outdatesStamp(after *catalog.Catalog) bool {
	for id, rows := range after.Stamp.Rows {
		if old := f.before.Stamp.Rows[id]; old != nil && old.Key != rows.Key {
			return true
		}
	}
	return f.changesInventory()
}

// askDependents has a batch fill in what the database knows to depend on the changes.
func (f *finding) askDependents(b *batch) {
	var user uint32
	var name string
	ids, names := f.changed(kindRelation)
	b.Queue(dependentsSQL, slices.Concat(names, f.changes[kindName]), append([]uint32{}, ids...)).Query(forEach([]any{&user, &name}, func() {
		if user == 0 {
			f.affected = append(f.affected, name)
		} else {
			f.users = append(f.users, user)
		}
	}))
}

func (f *finding) describesAll() bool { return f.foreign || f.contradicted || !f.changes.scoped() }

// scope gives what must be described again. That includes all that is in doubt, since it may have
// been printed while a name in it was changing.
func (f *finding) scope() scope {
	c := f.changes
	if f.describesAll() {
		return scope{all: true}
	}
	relations, relationNames := f.changed(kindRelation)
	details, detailNames := f.changed(kindDetail)
	changed := slices.Concat(relationNames, c[kindName], c[kindCast], c[kindRoleName], f.affected)
	for _, name := range c[kindOther] {
		// It may have been renamed or moved, and be printed in a constant. A new tenant's namesake changes no other's.
		if version, was := f.stamp.Versions[kindOther+" "+name]; was && !f.others.onlyGained(name, version) {
			changed = append(changed, name)
		}
	}
	doubted := cmp.Or(f.before.Doubt, &catalog.Doubt{})
	bare, places := slices.Clone(relationNames), f.places(slices.Concat(relations, f.users))
	for _, name := range doubted.Names {
		if doubted.Parts[name] == nil {
			bare = append(bare, name)
		}
		for _, part := range doubted.Parts[name] {
			places = append(places, catalog.Place{Schema: part.Schema, Name: name})
		}
	}
	redefined := scope{bare: setOf(bare), places: setOf(places)}
	if len(changed)+len(relations) > 0 {
		byName, byPlace := mentions(changed), mentionsRelations(f.places(relations))
		places = append(places, relationsWhere(f.before, func(text []byte) bool { return byName(text) || byPlace(text) })...)
	}
	s := scope{bare: setOf(slices.Concat(bare, detailNames)), places: setOf(slices.Concat(places, f.places(details))), samePolicies: map[catalog.TableID]bool{}}
	for id, r := range f.inventory.Relations {
		if s.has(r.place()) {
			s.ids, s.samePolicies[catalog.TableID(id)] = append(s.ids, id), !redefined.has(r.place())
		}
	}
	words := slices.Concat(changed, c[kindRelation], doubted.Names)
	s.mentionsChange = mentions(words)
	s.names = !f.refreshed && len(c[kindName])+len(c[kindCast])+len(c[kindOrder])+len(c[kindRelation])+len(c[kindOther]) > 0
	if !s.names && len(words) > 0 {
		rest := *f.before
		rest.Tables, rest.Views, rest.Roles, rest.Stamp, rest.Doubt = nil, nil, nil, nil, nil
		s.names = s.mentionsChange(asJSON(&rest))
	}
	return s
}

func setOf[T comparable](items []T) map[T]bool {
	set := make(map[T]bool, len(items))
	for _, item := range items {
		set[item] = true
	}
	return set
}

// doubt gives all that may have been otherwise than in after, at any time since before. It leaves out what
// matters only if a commit lies in a blind span.
func (f *finding) doubt(after *catalog.Catalog) *catalog.Doubt {
	before := withoutMarks(f.before)
	before.CType = cmp.Or(before.CType, after.CType) // Release 0.2.0 did not describe it, and a database keeps it for good.
	doubt := catalog.QueryDifferences(before, f.newcomers.leftOut(withoutMarks(after))).
		Join(catalog.DoubtOfParts(f.doubtedColumns(after))).Join(readNamesDoubt(f.before.Stamp.Unread, after)).Join(f.changes.doubt(f, after))
	return after.WithAncestors(doubt, f.unwritten)
}

// readNamesDoubt leaves out what is unread, which is in doubt anyway.
func readNamesDoubt(names []string, after *catalog.Catalog) *catalog.Doubt {
	return namesDoubt(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(after.Stamp.Unread, name) }))
}

// relationsDoubt spares the tables that have gone straight from one description to the next, and the namesakes of the others.
func (f *finding) relationsDoubt(after *catalog.Catalog) *catalog.Doubt {
	ids, names := f.changed(kindRelation)
	ids = slices.DeleteFunc(ids, func(id uint32) bool { return f.verdicts[catalog.TableID(id)].answer != unknown })
	parts := map[string][]catalog.Part{}
	for _, t := range after.Tables { // What is unread is in doubt anyway, but the tables above it are not.
		if t.Partitioned && slices.Contains(after.Stamp.Unread, t.Name) && slices.Contains(f.changes[kindRelation], t.Name) {
			parts[t.Name] = append(parts[t.Name], catalog.Part{Schema: t.Schema})
		}
	}
	for _, r := range f.states(ids) {
		if slices.Contains(after.Stamp.Unread, r.Name) {
			continue
		}
		parts[r.Name] = append(parts[r.Name], catalog.Part{Schema: r.Schema})
		if slices.Contains(f.changes[kindName], r.Schema) && !slices.Contains(f.unrenamed, r.SchemaID) {
			parts[r.Name] = append(parts[r.Name], catalog.Part{})
		}
	}
	return catalog.DoubtOfParts(parts).Join(readNamesDoubt(names, after))
}

func (f *finding) otherNamesDoubt(after *catalog.Catalog) *catalog.Doubt {
	return f.placedDoubt(slices.DeleteFunc(f.newcomers.narrow(f.changes[kindName], after), func(name string) bool { return f.steady[name] }), after)
}

// castsDoubt has everyone, since planning does not record the types that it casts, unless those are new.
func (f *finding) castsDoubt(*catalog.Catalog) *catalog.Doubt {
	for _, name := range f.changes[kindCast] {
		if !cameOrWent(f.before.Stamp.Versions, f.versions, kindName, name) {
			return everyoneDoubt()
		}
	}
	return nil
}

// ownerDoubt allows that any role has owned the database for a while, unless its row was updated only once.
func (f *finding) ownerDoubt(after *catalog.Catalog) *catalog.Doubt {
	if f.database.judge(0) == changed {
		return nil
	}
	return &catalog.Doubt{Reason: catalog.ReasonRoles, Roles: []string{databaseOwner}, Names: ownersNames(after)}
}

func (f *finding) presetsDoubt(*catalog.Catalog) *catalog.Doubt {
	return settingsDoubt(slices.DeleteFunc(slices.Clone(f.changes[kindSettings]), func(role string) bool { return f.settingsOf(role) == unchanged }))
}

// ownersNames lists all that may be otherwise for the database's owner than for others. A schema that everyone may use is not.
func ownersNames(cat *catalog.Catalog) []string {
	mentionsOwner := mentions([]string{databaseOwner})
	closed := slices.DeleteFunc(slices.Clone(cat.Schemas), func(s *catalog.Schema) bool {
		return slices.Contains(s.Grants, catalog.Grant{Role: catalog.Public, Privilege: "USAGE"})
	})
	return slices.Concat(bareNames(relationsWhere(cat, mentionsOwner)),
		namesWhere(closed, func(s *catalog.Schema) string { return s.Name }, mentionsOwner),
		namesWhere(cat.Functions, func(f *catalog.Function) string { return f.Name }, mentionsOwner),
		namesWhere(cat.Signatures, func(s *catalog.Signature) string { return s.Name }, mentionsOwner))
}

// doubtedColumns gives, by their tables' names, those whose two descriptions do not show all that they were.
func (f *finding) doubtedColumns(after *catalog.Catalog) map[string][]catalog.Part {
	parts := map[string][]catalog.Part{}
	add := func(table *catalog.Table, column string) {
		parts[table.Name] = append(parts[table.Name], catalog.Part{Schema: table.Schema, Column: column})
	}
	for _, table := range after.Tables {
		for _, name := range f.verdicts[table.ID].doubted {
			add(table, name)
		}
		for _, i := range f.unlabelled[table.ID] {
			add(table, table.Columns[i].Name)
		}
	}
	for _, p := range after.Partitionings() { // A row that had a renamed label shows in each ancestor too.
		for _, leaf := range p.Leaves {
			for _, i := range f.unlabelled[leaf.ID] {
				add(p.Table, leaf.Columns[i].Name)
			}
		}
	}
	return parts
}

// attributeDoubt gives what a role's attributes bear on, if they may have been switched and switched back.
// Any role may have bypassed row security. Only a superuser can have lost more than that, or before
// version 16 a role that inherits.
func attributeDoubt(after *catalog.Catalog) *catalog.Doubt {
	doubt := &catalog.Doubt{Reason: catalog.ReasonRoles}
	for _, table := range after.Tables {
		if table.RowSecurity {
			doubt.Names = append(doubt.Names, table.Name)
		}
	}
	for _, role := range after.Roles {
		if role.Superuser || len(role.Inherits) > 0 && after.Release < 16 {
			doubt.Roles = append(doubt.Roles, role.Name)
		}
	}
	return doubt
}

// withoutMarks leaves out what only says whether rows and columns are there, which parks their readers by itself, and what their copy found.
func withoutMarks(cat *catalog.Catalog) *catalog.Catalog {
	bare := *cat
	bare.Tables = make([]*catalog.Table, 0, len(cat.Tables))
	for _, table := range cat.Tables {
		if table.ID != catalog.BacklogID {
			table = new(*table)
			table.Drifted, table.CopyProgress, table.Columns = nil, nil, allHeld(table.Columns)
			table.Copying, table.CopyFailure, table.Publication, bare.Tables = 0, "", "", append(bare.Tables, table)
		}
	}
	return &bare
}
