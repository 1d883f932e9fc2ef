package setup

import (
	"errors"
	"net/url"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// address is a URL in the parts that libpq finds. net/url finds others, and takes + for a space.
type address struct {
	scheme, login, hosts string
	parameters           []string
}

func splitAddress(text string) (address, error) {
	scheme, rest, _ := strings.Cut(text, "://")
	if scheme != "postgres" && scheme != "postgresql" {
		return address{}, errors.New("the database must be given as a URL, such as postgres://user:password@host:5432/database")
	}
	var login string
	if i := strings.IndexAny(rest, "@/"); i >= 0 && rest[i] == '@' {
		login, rest = rest[:i], rest[i+1:]
	}
	rest, query, _ := strings.Cut(rest, "?")
	hosts, _, _ := strings.Cut(rest, "/")
	return address{scheme, login, hosts, strings.Split(query, "&")}, nil
}

// as gives the URL with another login.
func (a address) as(login *url.Userinfo, database string) string {
	return a.scheme + "://" + login.String() + "@" + a.hosts + "/" + url.PathEscape(database) + a.queryWithout("user", "password")
}

func (a address) queryWithout(keys ...string) string {
	kept := slices.DeleteFunc(slices.Clone(a.parameters), func(parameter string) bool {
		key, _, _ := strings.Cut(parameter, "=")
		key, _ = url.PathUnescape(key)
		key = strings.TrimSpace(key)
		return key == "" || slices.Contains(keys, key)
	})
	if len(kept) == 0 {
		return ""
	}
	return "?" + strings.Join(kept, "&")
}

// HasPassword reports whether a URL has one before its host.
func HasPassword(text string) bool {
	a, err := splitAddress(text)
	return err == nil && strings.Contains(a.login, ":")
}

// WithoutClientOptions gives a URL that Check has accepted in a form that needs no CleanLogin.
func WithoutClientOptions(text string) string {
	a, err := splitAddress(text)
	if err != nil {
		return text
	}
	return strings.TrimSuffix(text, "?"+strings.Join(a.parameters, "&")) + a.queryWithout(clientOptions...)
}

// clientOptions are those of libpq's that pgx takes for settings of the server. None says where to connect.
var clientOptions = []string{
	"fallback_application_name", "gssdelegation", "gssencmode", "gsslib", "keepalives", "keepalives_count", "keepalives_idle",
	"keepalives_interval", "load_balance_hosts", "sslcompression",
}

// CleanLogin removes from a login what the URL or the environment did not mean for the server.
func CleanLogin(config *pgconn.Config) error {
	if config.RuntimeParams["gssencmode"] == "require" {
		return errors.New("gssencmode=require is not supported: use sslmode")
	}
	for _, name := range clientOptions {
		delete(config.RuntimeParams, name)
	}
	delete(config.RuntimeParams, "timezone") // It comes from PGTZ.
	return nil
}
