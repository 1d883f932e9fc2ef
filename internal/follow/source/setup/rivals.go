package setup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/dburl"
)

// rivalWait is how long a command waits for each listed host to say whether it takes writes.
const rivalWait = 5 * time.Second

var errTwoPrimaries = errors.New("give --db only the primary, which nodes follow")

// checkOnePrimary fails if two listed servers take writes. Only nodes know which of those has replaced the other.
func checkOnePrimary(ctx context.Context, config *pgconn.Config) error {
	hosts, logins := dburl.EachHost(config)
	if len(hosts) < 2 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rivalWait)
	defer cancel()
	starts := make([]string, len(hosts))
	var visits sync.WaitGroup
	for i, host := range hosts {
		visits.Go(func() { starts[i] = startOfPrimary(ctx, logins[host]) })
	}
	visits.Wait()
	var primaries []string
	for i, start := range starts {
		if start != "" && !slices.Contains(starts[:i], start) {
			primaries = append(primaries, hosts[i])
		}
	}
	if len(primaries) > 1 {
		return fmt.Errorf("%s take writes: %w", strings.Join(primaries, " and "), errTwoPrimaries)
	}
	return nil
}

// startOfPrimary gives the microsecond of a server's start, which is the same at all its names. It is empty unless that is seen to take writes.
func startOfPrimary(ctx context.Context, login *pgconn.Config) string {
	login.ValidateConnect = dburl.PassOverStandby
	conn, err := pgconn.ConnectConfig(ctx, login)
	if err != nil {
		return ""
	}
	defer conn.Close(ctx)
	results, err := conn.Exec(ctx, "SELECT extract(epoch FROM pg_postmaster_start_time())").ReadAll()
	if err != nil {
		return ""
	}
	return string(results[0].Rows[0][0])
}
