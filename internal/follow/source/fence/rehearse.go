package fence

import (
	"context"
	"strings"
)

// firstLook lists what a fence runs before its first commit passes, if nothing has changed. One that is missing costs a takeover a round trip.
func firstLook() []string {
	return append(strings.Split(anyPlan+";"+indexPlans, ";"),
		touchedSQL, "SELECT fanlight.planned_at()", untoldSQL, versionsSQL, deadRowsSQL, filesSQL, slotsSQL, committedSQL, ownSnapshotSQL, horizonSQL)
}

// rehearse prepares those and some more. It runs none, so it uses up no probe.
func (w *watch) rehearse(ctx context.Context, more []string) {
	for _, sql := range append(firstLook(), more...) {
		_, _ = w.conn.Prepare(ctx, sql, sql) // Its use reports a failure.
	}
}
