package bind

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/builtin/collation"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// styleReaders put a setting's value into a style. Each reports whether it understood the value.
var styleReaders = []struct {
	aspects value.Aspects
	name    string
	read    func(b *Binder, s *value.Style, text string) bool
}{
	{value.OwnZone | value.NamedZones, "timezone", func(b *Binder, s *value.Style, text string) bool {
		s.Zones = value.PatchedZones(b.catalog.Zones)
		var err error
		s.Zone, err = s.Zones.Setting(text)
		return err == nil
	}},
	{value.NamedZones, "timezone_abbreviations", func(_ *Binder, s *value.Style, text string) bool {
		s.OtherAbbreviations = text != "Default"
		return true
	}},
	{value.DateInput | value.DateOutput, "datestyle", func(b *Binder, s *value.Style, _ string) bool { return b.readDateStyle(s) }},
	{value.IntervalInput | value.IntervalOutput, "intervalstyle", func(_ *Binder, s *value.Style, text string) bool {
		i := slices.Index([]string{"postgres", "postgres_verbose", "sql_standard", "iso_8601"}, strings.ToLower(text))
		s.Intervals = value.IntervalFormat(max(i, 0))
		return i >= 0
	}},
	{value.FloatOutput, "extra_float_digits", func(_ *Binder, s *value.Style, text string) bool {
		digits, err := strconv.Atoi(strings.TrimSpace(text))
		s.RoundedFloats, s.ExtraDigits = digits <= 0, min(digits, 0)
		return err == nil
	}},
	{value.ByteaOutput, "bytea_output", func(_ *Binder, s *value.Style, text string) bool {
		s.EscapedBytes = strings.EqualFold(text, "escape")
		return true
	}},
	{value.ArrayInput, "array_nulls", func(_ *Binder, s *value.Style, text string) bool {
		on, err := value.Parse(boolType, text)
		s.NoArrayNulls = !on.IsTrue()
		return err == nil
	}},
	{value.MoneyLocale, "lc_monetary", readLocale(value.MoneyLocale, `en_US`)},
	{value.NumberLocale, "lc_numeric", readLocale(value.NumberLocale, `en_(US|GB|AU|CA|NZ|IE)|ja_JP|zh_CN|ko_KR`)},
	{value.TimeLocale, "lc_time", readLocale(value.TimeLocale, `en_(US|GB)`)},
}

// readLocale takes the locales that write what Fanlight supports as C does.
func readLocale(aspect value.Aspects, likeC string) func(*Binder, *value.Style, string) bool {
	pattern := regexp.MustCompile(`^(C|POSIX|` + likeC + `)(\.[\w-]+)?$`)
	return func(_ *Binder, s *value.Style, text string) bool {
		if !pattern.MatchString(text) {
			s.Foreign |= aspect
		}
		return true
	}
}

// style gives the current settings as far as they bear on some aspects. It looks up no others, so a
// plan depends only on those that it uses.
func (b *Binder) style(aspects value.Aspects) *value.Style {
	b.styledBy |= aspects
	if s := b.settings.styles[aspects]; s != nil {
		return s
	}
	s := &value.Style{Release: b.catalog.Release, Unfixed: b.catalog.Unfixed(aspects)}
	if b.catalog.Release != 0 { // The stand-in's own keys fold as stored citext does.
		s.Folding = collation.FoldingOf(collation.Versioned(b.catalog.Collation, b.catalog))
	}
	for _, reader := range styleReaders {
		if reader.aspects&aspects == 0 {
			continue
		}
		if text, known := b.lookUp(reader.name); !known || !reader.read(b, s, text) {
			s.Unknown |= reader.aspects
		}
	}
	if aspects&value.NamedZones != 0 || s.Zone != (value.Zone{}) || s.Unknown&value.OwnZone != 0 {
		b.catalog.NoteZones()
	}
	b.readSearch(s, aspects)
	if b.settings.styles == nil {
		b.settings.styles = map[value.Aspects]*value.Style{}
	}
	b.settings.styles[aspects] = s
	return s
}

// dateStyle is what one value of DateStyle says. A half is negative if the value leaves it out.
type dateStyle struct{ format, order int }

func parseDateStyle(text string) (d dateStyle, ok bool) {
	d = dateStyle{-1, -1}
	for word := range strings.SplitSeq(strings.ToLower(text), ",") {
		switch word = strings.Trim(word, `" `); {
		case word == "iso":
			d.format = int(value.ISODates)
		case word == "sql":
			d.format = int(value.SQLDates)
		case strings.HasPrefix(word, "postgres"):
			d.format = int(value.PostgresDates)
		case word == "german":
			d.format = int(value.GermanDates)
			if d.order < 0 {
				d.order = int(value.DMY)
			}
		case word == "ymd":
			d.order = int(value.YMD)
		case word == "dmy" || strings.HasPrefix(word, "euro"):
			d.order = int(value.DMY)
		case word == "mdy" || word == "us" || strings.HasPrefix(word, "noneuro"):
			d.order = int(value.MDY)
		case word != "":
			return d, false
		}
	}
	return d, true
}

// or fills the missing halves from another style.
func (d dateStyle) or(other dateStyle) dateStyle {
	if d.format < 0 {
		d.format = other.format
	}
	if d.order < 0 {
		d.order = other.order
	}
	return d
}

// readDateStyle completes a function's value from its caller's, and a login's from the server's.
func (b *Binder) readDateStyle(s *value.Style) bool {
	texts := b.settings.dateStyles
	login, isSet := b.loginSetting("datestyle")
	if !isSet {
		login.Value = modelled["datestyle"]
	}
	d := dateStyle{-1, -1}
	_, byRole := b.catalog.RoleSetting(b.options.Role, "datestyle")
	pinned := d // These are the halves that the server's configuration cannot set.
	for i, text := range slices.Concat(texts, []string{login.Value}) {
		next, ok := parseDateStyle(text)
		if !ok {
			return false
		}
		d = d.or(next)
		if i < len(texts) || byRole {
			pinned = d
		}
	}
	if pinned.format < 0 || pinned.order < 0 {
		b.catalog.NoteServerSetting()
	}
	// The server's halves show in a plain login, unless the database's own value replaces them there.
	whole, _ := b.catalog.Setting(catalog.DateStyleAtLogin)
	servers, _ := parseDateStyle(whole.Value)
	if common, _ := b.catalog.Setting("datestyle"); common != whole {
		replaced, _ := parseDateStyle(common.Value)
		if replaced.format >= 0 {
			servers.format = -1
		}
		if replaced.order >= 0 {
			servers.order = -1
		}
	}
	d = d.or(servers)
	s.Dates, s.Order = value.DateFormat(max(d.format, 0)), value.DateOrder(max(d.order, 0))
	return d.format >= 0 && d.order >= 0
}

// styled gives a function, operator or cast as it behaves under the current settings.
func (b *Binder) styled(f *builtin.Func, args ...operand) *builtin.Func {
	if f.Prints() {
		b.checkHeldText(args)
	}
	b.noteZone(f, args)
	f = logical.Must(f.In(b.style))
	return logical.Must(f, f.CheckDefaultSearch())
}

// checkHeldText refuses to print a value of an opaque type, which is held as its text in the plain
// style, if the settings would change that text.
func (b *Binder) checkHeldText(args []operand) {
	for _, t := range typesInside(args...) {
		aspects := b.heldAspects(t)
		if value.BoundsOf(t.Base) != "" && !slices.Contains(typesOf(args), t) {
			aspects = value.Writing(t) & value.DateOutput // A row's JSON is made without that.
		}
		for _, aspect := range aspects.Each() {
			if s := b.style(aspect); s.Unknown != 0 || s.Differences(aspect) != "" {
				refuse("the text of type %s, under this %s,", t, aspect.Setting())
			}
		}
	}
}

// heldAspects gives what the text of an opaque type depends on.
func (b *Binder) heldAspects(t value.Type) (aspects value.Aspects) {
	if t.Base != value.BaseOpaque {
		return 0
	} else if name := t.Understood(); name == value.PointType || name == value.CubeType { // A query can make one, where no column has any.
		return value.FloatOutput
	}
	if r := b.ownRange(t); r != nil {
		return value.Writing(r.Bounds)
	}
	_, inner := b.deepReader(t)
	for _, held := range inner { // A query can make one of these too.
		aspects |= value.Writing(held) | b.heldAspects(held)
	}
	for _, held := range b.catalog.HeldTypes(t.Name) {
		aspects |= value.Writing(value.Of(held))
		if held == "money" {
			aspects |= value.MoneyLocale
		}
	}
	return aspects
}

// storedValue gives a column's value as plans compute with it. That differs from the table's for a type
// whose text that holds, and for citext in a database whose locale folds case in another way.
func (b *Binder) storedValue(e expr, t value.Type) expr {
	if t.ReadAtUse() {
		return call(builtin.ReadStored(t), e)
	}
	if t.Base != value.BaseCIText {
		return e
	}
	from := value.Type{Base: value.BaseText, Array: t.Array}
	if refold := b.styled(logical.Must(builtin.Cast(from, t, builtin.Assignment))); refold.Style != nil {
		return call(refold, e)
	}
	return e
}

// paramStyle is the style in which the parameters are read.
func (b *Binder) paramStyle() *value.Style {
	var aspects value.Aspects
	for _, t := range b.params {
		aspects |= value.Reading(t)
	}
	s := b.style(aspects)
	if s.Unknown&aspects != 0 {
		logical.Fail(builtin.UnknownSetting("a parameter", s.Unknown.Setting()))
	}
	return s
}
