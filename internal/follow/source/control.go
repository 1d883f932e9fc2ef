package source

import (
	"context"
	"errors"
	"log/slog"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
	"github.com/fanlight/fanlight/internal/format/entry"
)

// Control is the one row on the primary that settles what the cluster must agree on.
type Control struct {
	// Version rises with each change of Document.
	Version uint64
	// Beat is the reader's term and its last heartbeat.
	Beat entry.Beat
	// Document is the cluster's own, and is empty at first.
	Document string
}

const controlColumns, stateIdleTooLong = "version, term, beat, document", "57P05"

var (
	seizure = controlChange{ifVersion: "$1", ifBeat: "$2", document: "$3", term: "$4", beat: "0"}
	beating = controlChange{ifTerm: "$1", beat: "$2"}
)

// Control reads the control row.
func (s *Source) Control(ctx context.Context) (Control, error) {
	return s.control(ctx, "SELECT "+controlColumns+" FROM fanlight.control WHERE id = 1")
}

// Swap replaces the document, or returns ErrConflict if it has changed since old.
func (s *Source) Swap(ctx context.Context, old Control, document string) (Control, error) {
	return s.update(ctx, s.keepLease, controlChange{ifVersion: "$1", document: "$2"}, old.Version, document)
}

// Seize is Swap that also starts a term, which must be below 2^63. A heartbeat since old is a
// conflict too, so a reader that is alive keeps its lease.
func (s *Source) Seize(ctx context.Context, old Control, term uint64, document string) (Control, error) {
	c, err := s.update(ctx, s.keepLease, seizure, old.Version, old.Beat.Number, document, term)
	if err == nil {
		s.conns.HoldTerm(term)
	}
	return c, err
}

// Heartbeat makes a commit whose entry has beat, or returns ErrConflict if that term is over.
// Numbers start at 1. On the stand-in, a later Swap in the term repeats the last beat in its own entry.
func (s *Source) Heartbeat(ctx context.Context, beat entry.Beat) (Control, error) {
	if s.conns.HasLost(beat.Term) {
		return Control{}, ErrConflict
	}
	c, err := s.update(ctx, s.logBeat(s.beatSeal(ctx)), beating, beat.Term, beat.Number)
	if errors.Is(err, ErrConflict) {
		s.conns.LoseTerm(beat.Term)
	}
	return c, err
}

// EarlyBeat is a Heartbeat that renews no lease. On PostgreSQL it leaves the row alone, whose old versions
// an open snapshot would keep, and so it does not notice that the term is over.
func (s *Source) EarlyBeat(ctx context.Context, beat entry.Beat) error {
	is, err := s.conns.OnPostgreSQL(ctx)
	if err == nil && (!is || s.conns.HasLost(beat.Term)) {
		_, err = s.Heartbeat(ctx, beat)
		return err
	}
	if err == nil {
		seal := s.beatSeal(ctx)
		err = s.conns.With(ctx, func(conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, "SELECT "+decode.EmitSQL("0", "$1", "$2::int8", "$3::int8", "$4::text"), s.seals.Own(), beat.Term, beat.Number, seal)
			return err
		})
	}
	return explain("making a heartbeat", err)
}

// logCall gives the SQL that puts into the log what must be there, since on PostgreSQL the row is unlogged.
// parameter adds a value to the statement's, and gives its placeholder.
type logCall func(parameter func(string) string) string

// keepLease sends a message that tells a later reader that this transaction was no change to a role. Naming kept makes it the later call.
func (s *Source) keepLease(parameter func(string) string) string {
	return "fanlight.keep_control(version, term, document) kept, " +
		decode.EmitSQL("kept::text || current_setting('fanlight.subtransactions', true)", parameter(s.seals.Own()))
}

func (s *Source) logBeat(seal string) logCall {
	return func(parameter func(string) string) string {
		return decode.EmitSQL("0", parameter(s.seals.Own()), "term", "beat", parameter(seal)+"::text")
	}
}

// SetIdle says whether no client relies on the next heartbeats. The database's address is then checked less often.
func (s *Source) SetIdle(idle bool) { s.conns.SetIdle(idle) }

// beatSeal is empty while the address may have moved while the cluster was idle. Such a heartbeat renews the lease, and proves nothing.
func (s *Source) beatSeal(ctx context.Context) string {
	if s.conns.AddressChecked(ctx) {
		return decode.Seal
	}
	return ""
}

// update changes the row. On PostgreSQL it also makes a call with the new columns.
func (s *Source) update(ctx context.Context, call logCall, change controlChange, args ...any) (Control, error) {
	sql := change.statement()
	if is, err := s.conns.OnPostgreSQL(ctx); err != nil {
		return Control{}, explain("using the control row", err)
	} else if is {
		var more []any
		sql, more = change.onPostgreSQL(call)
		args = append(args, more...)
	}
	return s.control(ctx, sql, args...)
}

func (s *Source) control(ctx context.Context, sql string, args ...any) (c Control, err error) {
	use := func(conn *pgx.Conn) error {
		query := func() (err error) {
			c, err = s.lastControl.query(ctx, conn, sql, args)
			return err
		}
		withRow := func() error {
			if err := query(); !errors.Is(err, pgx.ErrNoRows) {
				return err
			}
			if err := restoreControl(ctx, conn); err != nil {
				return err
			}
			return query()
		}
		err := withRow()
		switch sqlstate.Of(err) {
		case sqlstate.NoPrivilege:
			if err = s.denial.regainAccess(ctx, conn, err); err == nil {
				err = withRow()
			}
		case sqlstate.NoSchema, sqlstate.NoTable:
			conn.Close(ctx) // Another role may make the next schema, which only a login checks.
		}
		return err
	}
	err = s.conns.With(ctx, use)
	if endedFirst(err) {
		err = s.conns.With(ctx, use)
	}
	if errors.Is(err, pgx.ErrNoRows) {
		return Control{}, ErrConflict
	}
	return c, explain("using the control row", err)
}

// endedFirst reports whether a session had ended before its statement could run, as when the node has stalled with
// it in hand. If the check of the schema has met that end, the driver tells only of a closed connection.
func endedFirst(err error) bool {
	return sqlstate.Of(err) == stateIdleTooLong || errors.Is(err, pgconn.ErrConnClosed) && pgconn.SafeToRetry(err)
}

// restoreControl puts the row back if it is gone, as after a crash of the server or a script that truncates every table.
func restoreControl(ctx context.Context, conn *pgx.Conn) error {
	var there int
	if err := conn.QueryRow(ctx, "SELECT id FROM fanlight.control WHERE id = 1").Scan(&there); !errors.Is(err, pgx.ErrNoRows) {
		return err
	}
	slog.Info("the row in fanlight.control is put back")
	_, err := conn.Exec(ctx, "SELECT fanlight.restore_control()")
	return err
}
