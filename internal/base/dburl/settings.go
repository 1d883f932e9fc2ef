package dburl

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"regexp"

	"github.com/jackc/pgservicefile"
)

// variables are libpq's for the settings that this package reads.
var variables = map[string]string{
	"gssencmode": "PGGSSENCMODE", "hostaddr": "PGHOSTADDR", "requirepeer": "PGREQUIREPEER", "service": "PGSERVICE", "servicefile": "PGSERVICEFILE",
	"sslcert": "PGSSLCERT", "sslcrl": "PGSSLCRL", "sslcrldir": "PGSSLCRLDIR", "sslkey": "PGSSLKEY", "sslmode": "PGSSLMODE", "sslpassword": "PGSSLPASSWORD",
	"sslrootcert": "PGSSLROOTCERT", "ssl_max_protocol_version": "PGSSLMAXPROTOCOLVERSION", "ssl_min_protocol_version": "PGSSLMINPROTOCOLVERSION",
}

// settingsOf looks where the driver does, which keeps the names of files to itself: in the URL, the service's file,
// the environment and the home directory, in that order. For keywords and values it gives no files.
func settingsOf(text string) map[string]string {
	settings := givenSettings(text)
	// Unlike the URL's requiressl, this variable yields to any sslmode.
	if _, given := settings["requiressl"]; !given && settings["sslmode"] == "" {
		settings["requiressl"] = os.Getenv("PGREQUIRESSL")
	}
	return settings
}

var sslModeKeyword = regexp.MustCompile(`(?:^|[\s'])sslmode\s*=\s*'?(\w+)`)

func givenSettings(text string) map[string]string {
	settings := homeFiles()
	for key, variable := range variables {
		settings[key] = cmp.Or(os.Getenv(variable), settings[key])
	}
	address, err := Split(text)
	if err != nil {
		settings["sslrootcert"], settings["sslcert"], settings["sslkey"] = "", "", ""
		if found := sslModeKeyword.FindStringSubmatch(text); found != nil {
			settings["sslmode"] = found[1]
		}
		return settings
	}
	given := map[string]string{}
	for _, parameter := range address.parameters {
		key, value := decode(parameter)
		given[key] = value
	}
	if maps.Copy(settings, given); settings["service"] == "" {
		return settings
	}
	// The driver reports what is wrong with the service.
	if file, err := pgservicefile.ReadServicefile(settings["servicefile"]); err == nil {
		if service, err := file.GetService(settings["service"]); err == nil {
			maps.Copy(settings, service.Settings)
			maps.Copy(settings, given)
		}
	}
	return settings
}

func homeFiles() map[string]string {
	home, err := os.UserHomeDir()
	if err != nil {
		return map[string]string{}
	}
	existing := func(name string) string {
		path := filepath.Join(home, ".postgresql", name)
		if _, err := os.Stat(path); err != nil {
			return ""
		}
		return path
	}
	files := map[string]string{"servicefile": filepath.Join(home, ".pg_service.conf"), "sslrootcert": existing("root.crt")}
	if cert, key := existing("postgresql.crt"), existing("postgresql.key"); cert != "" && key != "" {
		files["sslcert"], files["sslkey"] = cert, key
	}
	return files
}
