package pgserver

import (
	"context"
	"fmt"
	"os"
	"slices"
)

// StandbySlot is the name of the slot that CopySlotsOf gives a standby on its primary.
const StandbySlot = "standby"

// CopyFrom starts the server as a streaming standby of another, from a new base backup.
func (s *Server) CopyFrom(ctx context.Context, primary *Server) error {
	s.Crash()
	if err := os.RemoveAll(s.Path("data")); err != nil {
		return err
	}
	s.password = primary.password
	_, err := s.Run("pg_basebackup", "--pgdata=data", "--dbname="+primary.URL("postgres"), "--write-recovery-conf", "--checkpoint=fast", "--no-sync")
	if err != nil {
		return err
	}
	return s.Restart(ctx)
}

// CopySlotsOf restarts a standby, or a primary that was stopped cleanly, as a standby that keeps copies of the primary's failover slots.
func (s *Server) CopySlotsOf(ctx context.Context, primary *Server) error {
	s.Stop()
	const makeSlot = "SELECT pg_create_physical_replication_slot('%[1]s', true) WHERE '%[1]s' NOT IN (SELECT slot_name FROM pg_replication_slots)"
	if _, err := primary.Ask(ctx, fmt.Sprintf(makeSlot, StandbySlot)); err != nil {
		return err
	}
	if _, err := s.WriteFile("data/standby.signal", nil); err != nil {
		return err
	}
	s.Settings = append(slices.Clone(s.Settings),
		"primary_conninfo="+primary.URL("postgres"), "primary_slot_name="+StandbySlot, "hot_standby_feedback=on", "sync_replication_slots=on")
	return s.Restart(ctx)
}

// HasSlotCopies reports whether a standby has some logical slots that would outlast its promotion, and hastens that.
// It keeps the copy only of a slot that is moving.
func (s *Server) HasSlotCopies(ctx context.Context, primary *Server, slots int) (bool, error) {
	// The reload wakes the worker that copies slots, which sleeps for up to 30 s.
	const count = "SELECT pg_reload_conf() AND count(*) >= %d FROM pg_replication_slots WHERE synced AND NOT temporary"
	copied, err := s.Ask(ctx, fmt.Sprintf(count, slots))
	if err == nil {
		_, err = primary.Ask(ctx, "SELECT pg_log_standby_snapshot(), pg_sleep(0.2)")
	}
	return copied == "t", err
}
