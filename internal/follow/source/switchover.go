package source

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/dburl"
)

// dropLeftSlots drops nothing on a server that has been promoted meanwhile. No node reads a standby's log.
// The name that follows is the stream's own slot, which a tool for failovers may keep on standbys.
var dropLeftSlots = `SET search_path = pg_catalog; SET ROLE NONE;
	SELECT slot_name, pg_drop_replication_slot(slot_name) FROM pg_replication_slots
	WHERE pg_is_in_recovery() AND database = current_database() AND NOT active AND slot_name ~ '` + clusterSlot.String() + "' AND slot_name <> "

// tendOtherServers drops the slots that a switchover has left on the URL's other servers. Such a slot
// keeps that server's log for good, and through its feedback it keeps VACUUM from working on the primary.
// It also finds out whether one of them has replaced the stream's server.
func (st *Stream) tendOtherServers(ctx context.Context, _ uint64) error {
	pooled, err := dburl.Parse(st.source.config.URL)
	if err != nil {
		return err
	}
	config := pooled.ConnConfig
	config.Password, config.ValidateConnect = st.source.passwords.inUse(), nil
	servers := serversOf(&config.Config)
	for _, server := range servers {
		if len(servers) > 1 && !listensAt(ctx, server, st.conn.Conn.RemoteAddr()) {
			err = errors.Join(err, st.source.tendServer(ctx, server, st.source.slotName(st.generation)))
		}
	}
	return err
}

// serversOf gives a configuration for each host and port that one lists.
func serversOf(all *pgconn.Config) (servers []*pgconn.Config) {
	for _, way := range slices.Insert(slices.Clone(all.Fallbacks), 0, &pgconn.FallbackConfig{Host: all.Host, Port: all.Port, TLSConfig: all.TLSConfig}) {
		if i := slices.IndexFunc(servers, func(c *pgconn.Config) bool { return c.Host == way.Host && c.Port == way.Port }); i >= 0 {
			servers[i].Fallbacks = append(servers[i].Fallbacks, way)
			continue
		}
		one := all.Copy()
		one.Host, one.Port, one.TLSConfig, one.Fallbacks = way.Host, way.Port, way.TLSConfig, nil
		servers = append(servers, one)
	}
	return servers
}

// listensAt spares the primary a connection beyond those that the cluster may have.
func listensAt(ctx context.Context, server *pgconn.Config, at net.Addr) bool {
	if network, path := pgconn.NetworkAddress(server.Host, server.Port); network == "unix" {
		return path == at.String()
	}
	hosts, _ := server.LookupFunc(ctx, server.Host) // Then the login fails too.
	return slices.ContainsFunc(hosts, func(host string) bool { return net.JoinHostPort(host, strconv.Itoa(int(server.Port))) == at.String() })
}

func (s *Source) tendServer(ctx context.Context, server *pgconn.Config, spared string) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := pgconn.ConnectConfig(ctx, server)
	if err != nil {
		slog.Debug("a server in the database's URL takes no login", "host", server.Host, "error", err)
		return nil
	}
	defer conn.Close(ctx)
	if !dburl.IsStandby(conn) {
		return s.compareWith(ctx, server, conn)
	}
	results, err := conn.Exec(ctx, dropLeftSlots+"'"+spared+"'").ReadAll()
	if err != nil {
		return err
	}
	for _, row := range results[len(results)-1].Rows {
		slog.Info("dropped a slot that was left on a former primary", "host", server.Host, "slot", string(row[0]))
	}
	return nil
}
