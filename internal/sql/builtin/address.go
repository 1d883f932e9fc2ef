package builtin

import (
	"net/netip"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Addresses are held as their text, which is equal where they are.
var (
	inet = value.Type{Base: value.BaseOpaque, Name: "pg_catalog.inet"}
	cidr = value.Type{Base: value.BaseOpaque, Name: "pg_catalog.cidr"}
)

// IsAddress reports whether t is inet or cidr, or an array of one.
func IsAddress(t value.Type) bool { return t.Element() == inet || t.Element() == cidr }

// readAddress prints an address as PostgreSQL does. It refuses that server's short forms, such as 10/8, and whatever may be invalid.
func readAddress(t value.Type, text string) (value.Value, error) {
	p := prefixOf(value.Text(text))
	if !p.IsValid() || strings.Contains(text, "%") || t == cidr && p != p.Masked() {
		return value.Null, sqlerr.Unsupported("reading this text as a value of type %s", t)
	}
	printed := p.Addr().String()
	// After exactly six groups of zeros, it writes the rest as in IPv4.
	if b := p.Addr().As16(); p.Addr().Is6() && [12]byte(b[:12]) == [12]byte{} && b[12]|b[13] != 0 {
		printed = "::" + netip.AddrFrom4([4]byte(b[12:])).String()
	}
	if t == cidr || !p.IsSingleIP() {
		printed += "/" + strconv.Itoa(p.Bits())
	}
	return value.Text(printed), nil
}

// prefixOf reads what PostgreSQL has printed, or would have.
func prefixOf(v value.Value) netip.Prefix {
	if address, err := netip.ParseAddr(v.Str()); err == nil {
		return netip.PrefixFrom(address, address.BitLen())
	}
	prefix, _ := netip.ParsePrefix(v.Str())
	return prefix
}

func hostOf(v value.Value) value.Value {
	host, _, _ := strings.Cut(v.Str(), "/")
	return value.Text(host)
}

func networkAsAddress(v value.Value) value.Value {
	if prefixOf(v).IsSingleIP() {
		return hostOf(v)
	}
	return v
}

// addressKey orders by family, by network, by the mask's length, and last by the whole address.
func addressKey(t value.Type) *Func {
	key := elementwise("sort key of an address", t, value.Of(value.BaseBytea), func(v value.Value) (value.Value, error) {
		p := prefixOf(v)
		key := append([]byte{byte(p.Addr().BitLen())}, p.Masked().Addr().AsSlice()...)
		return value.Bytes(string(append(append(key, byte(p.Bits())), p.Addr().AsSlice()...))), nil
	})
	key.Infallible = true
	return key
}

func defineAddresses(r *registry) {
	for name, masks := range map[string]func(a, b int) bool{
		"<<": func(a, b int) bool { return a > b }, "<<=": func(a, b int) bool { return a >= b },
		">>": func(a, b int) bool { return a < b }, ">>=": func(a, b int) bool { return a <= b }, "&&": func(_, _ int) bool { return true },
	} {
		r.total(name+"(inet, inet) bool", func(args []value.Value) value.Value {
			a, b := prefixOf(args[0]), prefixOf(args[1])
			return value.Bool(masks(a.Bits(), b.Bits()) && a.Overlaps(b))
		})
	}
	r.total("host(inet) text", func(a []value.Value) value.Value { return hostOf(a[0]) })
	r.total("masklen(inet) int4", func(a []value.Value) value.Value { return integer(prefixOf(a[0]).Bits()) })
	r.total("family(inet) int4", func(a []value.Value) value.Value {
		if prefixOf(a[0]).Addr().Is4() {
			return integer(4)
		}
		return integer(6)
	})
}
