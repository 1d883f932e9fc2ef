package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/connect"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
)

// startReplication reads the slot's state after it has taken the slot, when nobody else can move it.
// Everyone waits for it in a takeover, so it waits for no answer that it can do without. See journal/takeover.md.
func (s *Source) startReplication(ctx context.Context, from Start, pin func(*pgconn.PgConn) error) (_ *pgconn.HijackedConn, slot Slot, err error) {
	generation, head, cat, name := from.Generation, from.Head, from.Catalog, s.slotName(from.Generation)
	conn := s.swapSlotHolder(nil)
	if conn == nil {
		conn, err = s.conns.ReplicateAfter(ctx, func() error { return s.makeWay(ctx, from) })
	} else if err = s.makeWay(ctx, from); err != nil {
		conn.Close(ctx)
	}
	if err != nil {
		return nil, slot, err
	}
	defer conn.Close(ctx)
	if cat.OnPostgreSQL() == setup.IsStandIn(conn) {
		return nil, slot, fmt.Errorf("%w: the copy here is from another kind of database, or from before an upgrade", ErrHistory)
	}
	if err := pin(conn); err != nil {
		return nil, slot, err
	}
	options, settings := s.streamOptions(cat)
	var streams bool
	startErr := whenReleased(ctx, func() (err error) {
		if streams { // The slot came free just after its mark was refused, so only another connection can set that.
			return errMarkMissed
		}
		streams, err = requestLog(ctx, conn, slices.Concat(settings, s.markCommands(conn, name)), name, from.Skip, options)
		return err
	})
	slot, err = s.Slot(ctx, generation)
	if err == nil {
		err = slot.continues(head)
	}
	if err != nil {
		return nil, slot, err
	}
	if startErr != nil {
		return nil, slot, startErr
	}
	hijacked, err := connect.Hijack(conn)
	return hijacked, slot, err
}

var errMarkMissed = errors.New("the slot was in use")

// makeWay does what comes before a stream's login.
func (s *Source) makeWay(ctx context.Context, from Start) error {
	if from.evict {
		if err := s.Evict(ctx); err != nil {
			return err
		}
	}
	if err := s.widen(ctx); err != nil {
		return err
	}
	return s.conns.With(ctx, func(conn *pgx.Conn) error { return s.decideMark(ctx, conn, s.slotName(from.Generation), from.Catalog) })
}

// requestLog asks for the commits after a position, or after the confirmed one if that is later, and reports whether they come.
// The same round trip first runs some commands, whose failure counts only if the slot is in use.
// After a refusal it leaves the connection ready for another command, which pglogrepl's StartReplication does not.
func requestLog(ctx context.Context, conn *pgconn.PgConn, first []string, slot string, after lsn.Position, options string) (bool, error) {
	for _, command := range append(first, "START_REPLICATION SLOT "+slot+" LOGICAL "+after.String()+" ("+options+")") {
		conn.Frontend().SendQuery(&pgproto3.Query{String: command})
	}
	if err := conn.Frontend().Flush(); err != nil {
		return false, err
	}
	var refusal error
	for ahead := len(first); ; {
		message, err := conn.ReceiveMessage(ctx)
		if err != nil {
			return false, err
		}
		switch message := message.(type) {
		case *pgproto3.CopyBothResponse:
			return true, refusal
		case *pgproto3.ErrorResponse:
			if ahead == 0 || message.Code == sqlstate.InUse {
				refusal = pgconn.ErrorResponseToPgError(message)
			}
		case *pgproto3.ReadyForQuery:
			if ahead--; ahead < 0 {
				return false, cmp.Or(refusal, errors.New("the database sent no log"))
			}
		}
	}
}
