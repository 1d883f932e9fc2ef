package value

import (
	"encoding/hex"
	"net"
	"regexp"
	"slices"
	"strings"
)

// macAddress matches the ways of writing one that PostgreSQL's manual shows, at either length.
var macAddress = regexp.MustCompile(strings.ReplaceAll(`^(x+|x(:x)+|x(-x)+|xx(\.xx)+|xx(-xx)+|xxx[:-]x{3,5})$`, "x", "(?:[[:xdigit:]]{2})"))

var macSeparators = strings.NewReplacer(":", "", "-", "", ".", "")

func parseMACAddress(typeName, text string) (Value, error) {
	octets, err := hex.DecodeString(macSeparators.Replace(text))
	long := typeName == MACAddr8Type
	if err != nil || len(octets) != 6 && (len(octets) != 8 || !long) || !macAddress.MatchString(text) {
		return Null, unreadable(typeName)
	}
	if long && len(octets) == 6 {
		octets = slices.Insert(octets, 3, 0xff, 0xfe)
	}
	return Text(net.HardwareAddr(octets).String()), nil
}
