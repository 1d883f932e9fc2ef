package dburl

import (
	"errors"
	"net/url"
	"slices"
	"strings"
)

// Address is a URL in the parts that libpq finds. net/url finds others, and takes + for a space.
type Address struct {
	scheme, login, hosts string
	// head is the text before the parameters.
	head       string
	parameters []string
}

// Split fails for any other form than a URL.
func Split(text string) (Address, error) {
	scheme, rest, _ := strings.Cut(text, "://")
	if scheme != "postgres" && scheme != "postgresql" {
		return Address{}, errors.New("the database must be given as a URL, such as postgres://user:password@host:5432/database")
	}
	var login string
	if i := strings.IndexAny(rest, "@/"); i >= 0 && rest[i] == '@' {
		login, rest = rest[:i], rest[i+1:]
	}
	path, query, _ := strings.Cut(rest, "?")
	hosts, _, _ := strings.Cut(path, "/")
	return Address{scheme, login, hosts, text[:len(text)-len(rest)] + path, strings.Split(query, "&")}, nil
}

// As gives the URL with another login.
func (a Address) As(login *url.Userinfo, database string) string {
	return a.scheme + "://" + login.String() + "@" + a.hosts + "/" + url.PathEscape(database) + a.queryWithout("user", "password")
}

func (a Address) queryWithout(keys ...string) string {
	kept := slices.DeleteFunc(slices.Clone(a.parameters), func(parameter string) bool {
		key, _ := decode(parameter)
		return parameter == "" || slices.Contains(keys, key)
	})
	if len(kept) == 0 {
		return ""
	}
	return "?" + strings.Join(kept, "&")
}

// decode leaves it to the driver to report a bad escape.
func decode(parameter string) (key, value string) {
	key, value, _ = strings.Cut(parameter, "=")
	key, _ = url.PathUnescape(strings.TrimSpace(key))
	value, _ = url.PathUnescape(strings.TrimSpace(value))
	return key, value
}

// HasPassword reports whether a URL has one before its host.
func HasPassword(text string) bool {
	a, err := Split(text)
	return err == nil && strings.Contains(a.login, ":")
}

// overriding adds a parameter to a URL, or to keywords and values. The last of a name counts.
func overriding(text, key, value string) string {
	a, err := Split(text)
	if err != nil {
		return text + " " + key + "='" + value + "'"
	}
	a.parameters = append(a.parameters, key+"="+url.PathEscape(value))
	return a.head + a.queryWithout()
}
