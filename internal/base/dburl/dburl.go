// Package dburl reads a database's URL as libpq does. The driver alone takes the options that it does not know
// for settings of the server, and reads no certificate that starts with a byte order mark.
package dburl

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

var (
	// ignored options say neither where to connect nor how safely.
	ignored = []string{
		"fallback_application_name", "gssdelegation", "gsslib", "keepalives", "keepalives_count", "keepalives_idle",
		"keepalives_interval", "load_balance_hosts", "sslcompression", "sslkeylogfile",
	}
	// otherLogins are ways to log in that the driver lacks.
	otherLogins = []string{"oauth_client_id", "oauth_client_secret", "oauth_issuer", "oauth_scope", "scram_client_key", "scram_server_key"}
	// handled options are honoured or refused here.
	handled = slices.Concat(otherLogins, []string{
		"gssencmode", "hostaddr", "requirepeer", "requiressl", "sslcrl", "sslcrldir", "ssl_max_protocol_version", "ssl_min_protocol_version",
	})
)

// Connect logs in.
func Connect(ctx context.Context, text string) (*pgx.Conn, error) {
	config, err := Parse(text)
	if err != nil {
		return nil, err
	}
	conn, err := pgx.ConnectConfig(ctx, config.ConnConfig)
	return conn, ExplainLogin(err)
}

// ConnectRaw is Connect for the driver's lower level.
func ConnectRaw(ctx context.Context, text string) (*pgconn.PgConn, error) {
	config, err := Parse(text)
	if err != nil {
		return nil, err
	}
	conn, err := pgconn.ConnectConfig(ctx, &config.ConnConfig.Config)
	return conn, ExplainLogin(err)
}

// Parse gives a pool's configuration, which holds that of one connection. Its logins refuse poolers. They pass over
// standbys, unless target_session_attrs asks for some kind of server.
func Parse(text string) (*pgxpool.Config, error) {
	settings := settingsOf(text)
	files := filesOf(settings)
	pooled, err := parseWays(text, settings, files)
	if err != nil {
		return nil, err
	}
	config := &pooled.ConnConfig.Config
	ways := waysOf(config)
	refusePoolers(config)
	return pooled, errors.Join(refuseUnsupported(ways, settings), limitVersions(ways, settings), files.load(config), redirect(config, settings))
}

// Password gives the one that a login would use now, or "". It can come from the password file or the service's,
// so a program that keeps a configuration asks before each login.
func Password(text string) string {
	settings := settingsOf(text)
	pooled, err := parseWays(text, settings, filesOf(settings))
	if err != nil {
		return ""
	}
	return pooled.ConnConfig.Password
}

// parseWays has the driver read all but the files. It completes the settings.
func parseWays(text string, settings map[string]string, files files) (*pgxpool.Config, error) {
	text = files.withheldFrom(text)
	for {
		pooled, err := pgxpool.ParseConfig(text)
		if err != nil {
			return nil, err
		}
		config := &pooled.ConnConfig.Config
		takeOptions(config, settings)
		if config.ValidateConnect == nil {
			config.ValidateConnect = PassOverStandby
		}
		// Each of these holds at most once, and changes which ways the driver makes.
		switch ways := waysOf(config); {
		case settings["hostaddr"] != "" && slices.ContainsFunc(ways, isSocket):
			if _, err := hostAddresses(settings); err != nil {
				return nil, err
			}
			text = overriding(text, "host", settings["hostaddr"])
		case strings.HasPrefix(settings["requiressl"], "1") && slices.ContainsFunc(ways, isPlain):
			text = overriding(text, "sslmode", "require")
		case files.root != "" && !slices.ContainsFunc(ways, isPlain) && slices.ContainsFunc(ways, isUnverified):
			text = overriding(text, "sslmode", "verify-ca") // That is what require means beside a root certificate.
		default:
			return pooled, nil
		}
	}
}

// takeOptions removes from a login what the URL or the environment did not mean for the server.
func takeOptions(config *pgconn.Config, settings map[string]string) {
	for _, name := range slices.Concat(handled, ignored) {
		if value, given := config.RuntimeParams[name]; given {
			settings[name] = value
			delete(config.RuntimeParams, name)
		}
	}
	delete(config.RuntimeParams, "timezone") // It comes from PGTZ.
	if config.RuntimeParams["client_encoding"] == "auto" {
		config.RuntimeParams["client_encoding"] = "UTF8"
	}
}

// refuseUnsupported fails for an option that libpq would apply to one of the ways.
func refuseUnsupported(ways []*way, settings map[string]string) error {
	switch {
	case !slices.Contains([]string{"", "disable", "prefer"}, settings["gssencmode"]):
		return fmt.Errorf("gssencmode=%s is not supported: use sslmode", settings["gssencmode"])
	case settings["sslcrl"]+settings["sslcrldir"] != "" && slices.ContainsFunc(ways, isEncrypted):
		return errors.New("sslcrl and sslcrldir (PGSSLCRL, PGSSLCRLDIR) are not supported: no list of revoked certificates can be checked")
	case settings["requirepeer"] != "" && slices.ContainsFunc(ways, isSocket):
		return errors.New("requirepeer (PGREQUIREPEER) is not supported: keep the socket in a directory that only the server can write to")
	}
	for _, name := range otherLogins {
		if settings[name] != "" {
			return fmt.Errorf("%s is not supported: log in with a password or a certificate", name)
		}
	}
	return nil
}

// way is a host and a port, with or without TLS.
type way = pgconn.FallbackConfig

// waysOf gives them in the order in which a login tries them. The first is a copy.
func waysOf(config *pgconn.Config) []*way {
	return append([]*way{{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}}, config.Fallbacks...)
}

func isSocket(w *way) bool {
	network, _ := pgconn.NetworkAddress(w.Host, w.Port)
	return network == "unix"
}

func isEncrypted(w *way) bool { return w.TLSConfig != nil }

func isPlain(w *way) bool { return !isEncrypted(w) && !isSocket(w) }

func isUnverified(w *way) bool {
	return isEncrypted(w) && w.TLSConfig.InsecureSkipVerify && w.TLSConfig.VerifyPeerCertificate == nil && w.TLSConfig.VerifyConnection == nil
}

func hostAddresses(settings map[string]string) ([]string, error) {
	addresses := strings.Split(settings["hostaddr"], ",")
	for _, address := range addresses {
		if _, err := netip.ParseAddr(address); err != nil {
			return nil, fmt.Errorf("hostaddr must list an IP address for each host, and %q is none", address)
		}
	}
	return addresses, nil
}

// redirect connects to the addresses of hostaddr. Certificates must still have the hosts' names.
func redirect(config *pgconn.Config, settings map[string]string) error {
	if settings["hostaddr"] == "" {
		return nil
	}
	addresses, err := hostAddresses(settings)
	if err != nil {
		return err
	}
	ways := waysOf(config)
	hosts := slices.CompactFunc(slices.Clone(ways), func(a, b *way) bool { return a.Host == b.Host && a.Port == b.Port })
	if len(hosts) != len(addresses) {
		return fmt.Errorf("hostaddr has %d addresses for %d different hosts", len(addresses), len(hosts))
	}
	at := 0
	for _, w := range ways {
		at = max(at, slices.Index(hosts, w))
		w.Host = addresses[at]
	}
	config.Host = ways[0].Host
	return nil
}
