package primary

import (
	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/lab/primary/pgoutput"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// SystemRows implements txn.Host. The tables' columns are in the ddl package's initial.sql.
func (h host) SystemRows(t *catalog.Table) func(*catalog.Catalog) ([]value.Row, error) {
	if t.ID >= ddl.FirstUserID {
		return nil
	}
	switch t.Name {
	case "catalog":
		return catalogRows
	case "pg_replication_slots":
		return h.db.slotRows
	case "pg_stat_activity":
		return h.db.activityRows
	case "pg_roles":
		return roleRows
	case "pg_tables":
		return tableRows
	case "pg_class":
		return classRows
	default:
		return nil
	}
}

func catalogRows(cat *catalog.Catalog) ([]value.Row, error) {
	document, err := pgoutput.Document(cat)
	return []value.Row{value.NewRow(value.Int(1), value.Text(document))}, err
}

func (db *DB) slotRows(*catalog.Catalog) (rows []value.Row, _ error) {
	for _, slot := range db.storage.Slots.List() {
		holder, restart, status := value.Null, value.Text(slot.Restart.String()), "reserved"
		if slot.Holder != 0 {
			holder = value.Int(int64(slot.Holder))
		}
		if slot.Lost {
			restart, status = value.Null, "lost"
		}
		rows = append(rows, value.NewRow(
			value.Text(slot.Name), value.Text("pgoutput"), value.Text("logical"), value.Text(Database), value.Bool(slot.Temporary),
			value.Bool(slot.Holder != 0), holder, restart, value.Text(slot.Confirmed.String()), value.Text(status)))
	}
	return rows, nil
}

func (db *DB) activityRows(*catalog.Catalog) (rows []value.Row, _ error) {
	for _, s := range db.listSessions() {
		kind := "client backend"
		if s.client.Replication {
			kind = "walsender"
		}
		rows = append(rows, value.NewRow(value.Text(Database), value.Int(int64(s.PID)), value.Text(s.client.User), value.Text(*s.application.Load()), value.Text(kind)))
	}
	return rows, nil
}

func roleRows(cat *catalog.Catalog) (rows []value.Row, _ error) {
	for _, r := range cat.Roles {
		rows = append(rows, value.NewRow(value.Text(r.Name), value.Bool(r.Superuser), value.Bool(r.Account.Login), value.Bool(r.Account.Replication), value.Bool(r.BypassRLS)))
	}
	return rows, nil
}

func classRows(cat *catalog.Catalog) (rows []value.Row, _ error) {
	for _, class := range ddl.Classes(cat) {
		rows = append(rows, value.NewRow(value.Int(int64(class.OID)), value.Text(class.Name), value.Text(class.Kind)))
	}
	return rows, nil
}

func tableRows(cat *catalog.Catalog) (rows []value.Row, _ error) {
	for _, t := range cat.Tables {
		rows = append(rows, value.NewRow(value.Text(t.Schema), value.Text(t.Name), value.Text(t.Owner), value.Bool(t.RowSecurity)))
	}
	return rows, nil
}
