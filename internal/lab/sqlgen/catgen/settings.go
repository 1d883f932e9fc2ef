package catgen

// Zones with daylight saving of an hour, of half an hour and at midnight, with a day left out, and
// with offsets that are no whole hours or minutes.
var zoneNames = []string{
	"America/New_York", "America/New_York", "Europe/London", "europe/berlin", "Australia/Lord_Howe", "America/Sao_Paulo", "Pacific/Apia",
	"Asia/Kathmandu", "America/St_Johns", "Africa/Monrovia", "Pacific/Kiritimati", "Asia/Kolkata", "Etc/GMT+5", "UTC",
}

var oddZones = []string{"UTC+3", "-7", "5.5", "<+0545>-05:45", "AAA5BBB,M3.2.0,M11.1.0", "CET"}

type setting struct {
	name   string
	values []string
}

var styleSettings = []setting{
	{"DateStyle", []string{"SQL, DMY", "German", "Postgres, MDY", "ISO, DMY", "ISO, YMD"}},
	{"IntervalStyle", []string{"iso_8601", "sql_standard", "postgres_verbose"}},
	{"extra_float_digits", []string{"0", "-3", "3"}},
	{"bytea_output", []string{"escape"}},
	{"array_nulls", []string{"off"}},
	{"transform_null_equals", []string{"on"}},
	{"standard_conforming_strings", []string{"off"}},
	{"row_security", []string{"off"}},
	{"timezone_abbreviations", []string{"Australia", "India"}},
	{"plpgsql.variable_conflict", []string{"use_column", "use_variable"}},
	{"plpgsql.check_asserts", []string{"off"}},
	{"app.tenant", []string{"", "1"}},
}

// anySetting is a setting that the seed's features allow, or else one that changes no answer.
func (g *Generator) anySetting() (name, value string) {
	choices := []setting{{"work_mem", []string{"8MB"}}}
	if g.has(paths) {
		choices = append(choices, setting{"search_path", []string{g.path()}}, setting{"search_path", []string{g.path()}})
	}
	if g.has(zones) || g.has(roleSettings) {
		choices = append(choices, setting{"TimeZone", zoneNames}, setting{"timezone", zoneNames})
	}
	if g.has(styles) {
		choices = append(choices, setting{"TimeZone", oddZones}, pick(g, styleSettings[:2]...), pick(g, styleSettings...), pick(g, styleSettings...))
	}
	s := pick(g, choices...)
	return s.name, pick(g, s.values...)
}

func (g *Generator) addSettings() {
	if name, value := g.anySetting(); g.chance(40) {
		g.server = append(g.server, name+"="+value)
	}
	for range 4 {
		g.add(g.setting())
	}
}

// setting changes a setting of the database, of all roles or of one.
func (g *Generator) setting() string {
	target := pick(g, "DATABASE postgres", "DATABASE postgres", "DATABASE postgres", "ROLE ALL")
	if g.sometimes(roleSettings, 60) {
		target = "ROLE " + pick(g, "anon", "authenticated", "authenticated") + g.maybe(50, " IN DATABASE postgres")
	}
	name, value := g.anySetting()
	switch {
	case g.chance(10):
		return "ALTER " + target + " RESET " + name
	case name == "search_path" && g.chance(40): // This keeps the text as it was written.
		return "SELECT set_config('search_path', " + quote(value) + ", true); ALTER " + target + " SET search_path FROM CURRENT"
	default:
		return "ALTER " + target + set(name, value)
	}
}

func set(name, value string) string {
	if name != "search_path" {
		value = quote(value)
	}
	return " SET " + name + " = " + value
}
