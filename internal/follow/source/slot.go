package source

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
)

// A connection that was closed or evicted takes a moment to let go of its slot.
const (
	releaseWait = 2 * time.Second
	releasePoll = 10 * time.Millisecond
)

// Slot is the state of a replication slot.
type Slot struct {
	Exists bool
	Active bool
	// Lost is set if the primary's cap has removed log that the slot needs.
	Lost bool
	// Confirmed is where a stream starts, and Restart is the oldest log that the slot keeps.
	Confirmed, Restart lsn.Position
	// Head is the primary's own position.
	Head lsn.Position
}

var plainName = regexp.MustCompile(`^[a-z][a-z0-9_]{0,31}$`)

// slotPrefix names the slots of one database. All databases of a server share the names.
func slotPrefix(database string) string {
	if !plainName.MatchString(database) {
		database = fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(database)))
	}
	return "fanlight_" + database + "_"
}

// slotName gives each copy of the tables its own slot. A copy drops only the slots of
// generations up to its own, so a reader that was deposed while paused cannot harm its successor.
func (s *Source) slotName(generation uint64) string {
	return s.slotPrefix + strconv.FormatUint(generation, 10)
}

const (
	askSlot = "SELECT active, confirmed_flush_lsn::text, restart_lsn::text, wal_status FROM pg_replication_slots WHERE slot_name = $1 AND database = $2"
	askHead = "SELECT pg_current_wal_lsn()::text"
)

// Slot reads the state of a generation's slot.
func (s *Source) Slot(ctx context.Context, generation uint64) (Slot, error) {
	var slot Slot
	var confirmed, restart, status, head *string
	err := s.conns.With(ctx, func(conn *pgx.Conn) error {
		var batch pgx.Batch
		batch.Queue(askSlot, s.slotName(generation), s.database).Query(func(rows pgx.Rows) error {
			_, err := pgx.ForEachRow(rows, []any{&slot.Active, &confirmed, &restart, &status}, func() error { slot.Exists = true; return nil })
			return err
		})
		batch.Queue(askHead).QueryRow(func(row pgx.Row) error { return row.Scan(&head) })
		return conn.SendBatch(ctx, &batch).Close()
	})
	slot.Lost = status != nil && *status == "lost"
	err = errors.Join(err, parsePosition(&slot.Confirmed, confirmed), parsePosition(&slot.Restart, restart), parsePosition(&slot.Head, head))
	return slot, explain("reading the slot's state", err)
}

// parsePosition leaves the position zero for NULL.
func parsePosition(position *lsn.Position, text *string) (err error) {
	if text != nil {
		*position, err = lsn.Parse(*text)
	}
	return err
}

// continues returns ErrHistory unless a stream from the slot reaches the commits after head.
func (slot Slot) continues(head lsn.Position) error {
	switch {
	case !slot.Exists:
		return fmt.Errorf("%w: the replication slot is gone", ErrHistory)
	case slot.Lost:
		return fmt.Errorf("%w: the primary dropped log that the slot needed (see max_slot_wal_keep_size)", ErrHistory)
	case slot.Confirmed > head:
		return fmt.Errorf("%w: the slot starts at %s, and the log here ends at %s", ErrHistory, slot.Confirmed, head)
	case slot.Head < head:
		return fmt.Errorf("%w: the primary is back at %s, and the log here ends at %s", ErrHistory, slot.Head, head)
	}
	return nil
}

// markRestartPoint lets PostgreSQL release confirmed log sooner, which also shortens a takeover.
func (s *Source) markRestartPoint(ctx context.Context, generation uint64) error {
	_, err := s.pool.Exec(ctx, "SELECT fanlight.mark_restart_point($1::name)", s.slotName(generation))
	return err
}

// privateSlot matches the name of a private source's slot.
var privateSlot = regexp.MustCompile(`^fanlight_private_[a-z0-9]{8}_[0-9]+$`)

// listSlots gives the generations that have a slot, and the idle slots that a rename has left behind: this
// database's under its former name, and those under this name of the database that had it before.
func (s *Source) listSlots(ctx context.Context) (generations []uint64, orphans []string, err error) {
	var name, database string
	var active bool
	var renamed []string
	rows, _ := s.pool.Query(ctx, "SELECT slot_name::text, database::text, active FROM pg_replication_slots WHERE plugin = 'pgoutput'")
	_, err = pgx.ForEachRow(rows, []any{&name, &database, &active}, func() error {
		suffix, prefixed := strings.CutPrefix(name, s.slotPrefix)
		generation, notNumber := strconv.ParseUint(suffix, 10, 64)
		switch named, here := prefixed && notNumber == nil, database == s.database; {
		case named && here:
			generations = append(generations, generation)
		case active || s.config.Private:
		case named:
			orphans = append(orphans, name)
		case here && strings.HasPrefix(name, "fanlight_") && !privateSlot.MatchString(name):
			renamed = append(renamed, name)
		}
		return nil
	})
	if err == nil && len(renamed) > 0 {
		err = s.conns.With(ctx, func(conn *pgx.Conn) error {
			if setup.IsStandIn(conn.PgConn()) { // It has no rename.
				renamed = nil
				return nil
			}
			return conn.QueryRow(ctx, "SELECT array_agg(slot_name) FROM unnest($1::text[]) slot_name WHERE"+setup.IsOwnSlot(), renamed).Scan(&renamed)
		})
	}
	return generations, append(orphans, renamed...), err
}

// dropThrough drops the slots of the generations up to last.
func (s *Source) dropThrough(ctx context.Context, last uint64) error {
	generations, orphans, err := s.listSlots(ctx)
	if err != nil {
		return err
	}
	return s.drop(ctx, slices.DeleteFunc(generations, func(g uint64) bool { return g > last }), orphans)
}

// dropStrays drops the slots that deposed readers created late, which would keep log for good. A
// successor drops the current slot before it creates its own, so that is never taken for a stray.
func (s *Source) dropStrays(ctx context.Context, current uint64) error {
	generations, orphans, err := s.listSlots(ctx)
	if err != nil || !slices.Contains(generations, current) {
		return err
	}
	return s.drop(ctx, slices.DeleteFunc(generations, func(g uint64) bool { return g == current }), orphans)
}

// drop drops the generations' slots, and others by their names. It uses the pool, because PostgreSQL's
// limit on the role does not hold back replication connections.
func (s *Source) drop(ctx context.Context, generations []uint64, names []string) error {
	for _, generation := range generations {
		names = append(names, s.slotName(generation))
	}
	for _, name := range names {
		err := whenReleased(ctx, func() error {
			return s.conns.AsLogin(ctx, func(conn *pgx.Conn) error {
				_, err := conn.Exec(ctx, "SELECT pg_drop_replication_slot($1)", name)
				return err
			})
		})
		if err != nil && sqlstate.Of(err) != sqlstate.NoObject {
			return fmt.Errorf("dropping slot %s: %w", name, err)
		}
	}
	return nil
}

// whenReleased repeats a command for a short while if its slot is in use.
func whenReleased(ctx context.Context, command func() error) error {
	for deadline := time.Now().Add(releaseWait); ; {
		if err := command(); sqlstate.Of(err) != sqlstate.InUse || time.Now().After(deadline) {
			return err
		}
		if err := wait.Sleep(ctx, releasePoll); err != nil {
			return err
		}
	}
}
