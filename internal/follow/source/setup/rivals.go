package setup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/dburl"
)

// rivalWait is how long a command waits for each listed host to say whether it takes writes.
const rivalWait = 5 * time.Second

var errTwoPrimaries = errors.New("give --db only the primary, which nodes follow")

// silentKey is where a session keeps the listed hosts that did not say whether they take writes.
const silentKey = "silent hosts"

// checkOnePrimary fails if two listed servers take writes. Only nodes know which of those has replaced the other.
func checkOnePrimary(ctx context.Context, config *pgconn.Config) (silent []string, err error) {
	hosts, logins := dburl.EachHost(config)
	if len(hosts) < 2 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, rivalWait)
	defer cancel()
	starts, failures := make([]string, len(hosts)), make([]error, len(hosts))
	var visits sync.WaitGroup
	for i, host := range hosts {
		visits.Go(func() { starts[i], failures[i] = startOfPrimary(ctx, logins[host]) })
	}
	visits.Wait()
	var primaries []string
	for i, start := range starts {
		if start != "" && !slices.Contains(starts[:i], start) {
			primaries = append(primaries, hosts[i])
		}
		if failures[i] != nil && !errors.Is(failures[i], dburl.ErrStandby) {
			silent = append(silent, hosts[i])
		}
	}
	if len(primaries) > 1 {
		return nil, fmt.Errorf("%s take writes: %w", strings.Join(primaries, " and "), errTwoPrimaries)
	}
	return silent, nil
}

// checkFollowed fails if a host that does not answer may have replaced this server. Nodes that read its log show that none has,
// or else they take its options along to the successor.
func checkFollowed(ctx context.Context, conn *pgx.Conn) error {
	silent, _ := conn.PgConn().CustomData()[silentKey].([]string)
	if silent == nil {
		return nil
	}
	var forsaken bool
	err := conn.QueryRow(ctx, `SELECT to_regnamespace('fanlight') IS NOT NULL AND NOT EXISTS (
		SELECT FROM pg_replication_slots WHERE active AND NOT temporary AND database = current_database() AND starts_with(slot_name, 'fanlight_'))`).Scan(&forsaken)
	if forsaken {
		return fmt.Errorf("no node reads the server that takes writes, and %s may have replaced it but does not answer: %w", strings.Join(silent, " or "), errTwoPrimaries)
	}
	return err
}

// startOfPrimary gives the microsecond of a server's start, which is the same at all its names. It fails unless that is seen to take writes.
func startOfPrimary(ctx context.Context, login *pgconn.Config) (string, error) {
	login.ValidateConnect = dburl.PassOverStandby
	conn, err := pgconn.ConnectConfig(ctx, login)
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	results, err := conn.Exec(ctx, "SELECT extract(epoch FROM pg_postmaster_start_time())").ReadAll()
	if err != nil {
		return "", err
	}
	return string(results[0].Rows[0][0]), nil
}
