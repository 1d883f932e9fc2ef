package pgwire

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/lab/primary"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// The replication commands are not SQL, and the parser does not know them.
var (
	commandWord = regexp.MustCompile(`(?i)^\s*(IDENTIFY_SYSTEM|[A-Z]+_REPLICATION(_SLOT)?)\b`)
	createSlot  = regexp.MustCompile(`(?i)^CREATE_REPLICATION_SLOT "?(\w+)"?( TEMPORARY)? LOGICAL "?pgoutput"?( (NO)?EXPORT_SNAPSHOT| ?\( ?"?SNAPSHOT"? '(export|nothing)' ?\))?$`)
	dropSlot    = regexp.MustCompile(`(?i)^DROP_REPLICATION_SLOT "?(\w+)"?$`)
	startSlot   = regexp.MustCompile(`(?i)^START_REPLICATION SLOT "?(\w+)"? LOGICAL ([0-9A-F]+/[0-9A-F]+) ?\((.*)\)$`)
	// These match the options of pgoutput that a sender heeds.
	wantsBlocks   = regexp.MustCompile(`(?i)\bstreaming"? '(true|on|1)'`)
	wantsMessages = regexp.MustCompile(`(?i)\bmessages"? '(true|on|1)'`)
	wantsBinary   = regexp.MustCompile(`(?i)\bbinary"? '(true|on|1)'`)
)

// replicationCommand gives the function that runs a replication command, or nil for SQL.
func (c *conn) replicationCommand(text string) func() error {
	if !c.replication || !commandWord.MatchString(text) {
		return nil
	}
	text = strings.Join(strings.Fields(strings.TrimRight(text, "; \n")), " ")
	slots := &c.server.db.Storage().Slots
	return func() error {
		if strings.EqualFold(text, "IDENTIFY_SYSTEM") {
			c.sendRecord("IDENTIFY_SYSTEM", []string{"systemid", "timeline", "xlogpos", "dbname"},
				strconv.FormatUint(slots.System(), 10), "1", c.server.db.Storage().Position().String(), primary.Database)
			return nil
		}
		if m := createSlot.FindStringSubmatch(text); m != nil {
			return c.createSlot(m[1], m[2] != "")
		}
		if m := dropSlot.FindStringSubmatch(text); m != nil {
			return c.acknowledge(&pgproto3.CommandComplete{CommandTag: []byte("DROP_REPLICATION_SLOT")}, slots.Drop(m[1], c.session.PID))
		}
		if m := startSlot.FindStringSubmatch(text); m != nil && !wantsBinary.MatchString(m[3]) {
			return c.startReplication(m[1], m[2], m[3])
		}
		return sqlerr.Unsupported("this form of %s, on the stand-in,", strings.Fields(text)[0])
	}
}

// createSlot keeps the slot's snapshot until the next command, as PostgreSQL does.
func (c *conn) createSlot(name string, temporary bool) (err error) {
	if c.exported, err = c.server.db.Storage().Slots.Create(name, temporary, c.session.PID); err != nil {
		return err
	}
	at := c.exported.Position()
	c.sendRecord("CREATE_REPLICATION_SLOT", []string{"slot_name", "consistent_point", "snapshot_name", "output_plugin"},
		name, at.String(), primary.SnapshotName(at), "pgoutput")
	return nil
}

func (c *conn) releaseSnapshot() {
	if c.exported != nil {
		c.exported.Release()
		c.exported = nil
	}
}

// sendRecord sends a result of one row of text.
func (c *conn) sendRecord(tag string, names []string, texts ...string) {
	columns, row := make([]plan.ResultColumn, len(names)), &pgproto3.DataRow{}
	for i, name := range names {
		columns[i], row.Values = plan.ResultColumn{Name: name, Type: value.Of(value.BaseText)}, append(row.Values, []byte(texts[i]))
	}
	c.describeRows(columns, nil)
	c.send(row)
	c.send(&pgproto3.CommandComplete{CommandTag: []byte(tag)})
}
