package bind

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// checkStored refuses a generated column that was just bound, unless the database has stored what nodes compute.
// PostgreSQL takes an expression for immutable even if its writer's session bears on it.
func (b *Binder) checkStored(t *catalog.Table, column string) {
	unknown := func(reason string) { fail(sqlerr.FeatureNotSupported, "the value is not known: %s", reason) }
	if b.anyDescendant(t, func(t *catalog.Table) bool { return slices.Contains(t.Drifted, t.ColumnIndex(column)) }) {
		unknown("the copy could not confirm that old rows hold what its expression gives. Either they differ, as after a change of its type, " +
			"and must be computed again, or the check failed or would run a function that the setup's role must own first. The reader's log says which")
	}
	if !b.anyDescendant(t, func(t *catalog.Table) bool { return b.catalog.StoresGenerated(t, t.ColumnIndex(column)) }) {
		return
	}
	if b.styledBy&(value.FloatOutput|value.ByteaOutput) != 0 {
		unknown("it has the text of a float or a bytea, which depends on the writer's settings")
	}
	for _, zone := range b.zonesUsed {
		b.catalog.NoteZones()
		if slices.Contains(b.catalog.MixedZones, zone) {
			unknown("the rules of " + zone + " have changed, and the database's older sessions write by the old ones until it restarts")
		}
		if zone != "utc" && zone != "gmt" && !strings.Contains(zone, "/") {
			unknown("its time zone may be an abbreviation, which depends on the writer's settings. Use a constant such as 'Europe/Paris' or 'UTC'")
		}
	}
}

// anyDescendant reports whether t or a descendant passes a test.
func (b *Binder) anyDescendant(t *catalog.Table, test func(*catalog.Table) bool) bool {
	return t != nil && (test(t) ||
		slices.ContainsFunc(t.Children, func(id catalog.TableID) bool { return b.anyDescendant(b.catalog.Table(id), test) }))
}

// noteZone adds to zonesUsed, if a call takes the name of a zone.
func (b *Binder) noteZone(f *builtin.Func, args []operand) {
	var zone operand
	switch {
	case f == nil:
		return
	case f.Name == "timezone" && len(args) == 2 && f.Args[0].Base == value.BaseText:
		zone = args[0]
	case f.Name == "date_trunc" && len(args) == 3, f.Name == "make_timestamptz" && len(args) == 7:
		zone = args[len(args)-1]
	default:
		return
	}
	name := ""
	if constant, ok := zone.expr.(*plan.Const); ok && !constant.Value.IsNull() {
		name = strings.ToLower(constant.Value.Str())
	}
	b.zonesUsed = append(b.zonesUsed, name)
}
