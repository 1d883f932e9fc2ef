package source

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/connect"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// startReplication reads the slot's state after it has taken the slot, when nobody else can move it.
func (s *Source) startReplication(ctx context.Context, generation uint64, skip, head lsn.Position, cat *catalog.Catalog, pin func(*pgconn.PgConn) error) (_ *pgconn.HijackedConn, slot Slot, err error) {
	if err := s.widen(ctx); err != nil {
		return nil, slot, err
	}
	conn := s.swapSlotHolder(nil)
	if conn == nil {
		if conn, err = s.conns.Replicate(ctx); err != nil {
			return nil, slot, err
		}
	}
	defer conn.Close(ctx)
	if cat.OnPostgreSQL() == setup.IsStandIn(conn) {
		return nil, slot, fmt.Errorf("%w: the copy here is from another kind of database, or from before an upgrade", ErrHistory)
	}
	if err := pin(conn); err != nil {
		return nil, slot, err
	}
	options, err := s.streamOptions(ctx, conn, cat)
	if err != nil {
		return nil, slot, err
	}
	startErr := whenReleased(ctx, func() error {
		if err := s.markForFailover(ctx, conn, s.slotName(generation)); err != nil {
			return err
		}
		return requestLog(ctx, conn, s.slotName(generation), skip, options)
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

// requestLog asks for the commits after a position, or after the confirmed one if that is later. After a
// refusal it leaves the connection ready for another command, which pglogrepl's StartReplication does not.
func requestLog(ctx context.Context, conn *pgconn.PgConn, slot string, after lsn.Position, options string) error {
	conn.Frontend().SendQuery(&pgproto3.Query{
		String: "START_REPLICATION SLOT " + slot + " LOGICAL " + after.String() + " (" + options + ")",
	})
	if err := conn.Frontend().Flush(); err != nil {
		return err
	}
	refusal := errors.New("the database sent no log")
	for {
		message, err := conn.ReceiveMessage(ctx)
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case *pgproto3.CopyBothResponse:
			return nil
		case *pgproto3.ErrorResponse:
			refusal = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			return refusal
		}
	}
}
