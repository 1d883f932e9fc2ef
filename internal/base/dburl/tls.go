package dburl

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/textfile"
)

// files are those that are read here in place of the driver.
type files struct{ root, cert, key, password string }

func filesOf(settings map[string]string) (f files) {
	if root := settings["sslrootcert"]; root != "system" {
		f.root = root
	}
	if settings["sslcert"] != "" && settings["sslkey"] != "" {
		f.cert, f.key, f.password = settings["sslcert"], settings["sslkey"], settings["sslpassword"]
	}
	return f
}

func (f files) withheldFrom(text string) string {
	if f.root != "" {
		text = overriding(text, "sslrootcert", "")
	}
	if f.cert != "" {
		text = overriding(overriding(text, "sslcert", ""), "sslkey", "")
	}
	return text
}

func (f files) load(config *pgconn.Config) error {
	ways := slices.DeleteFunc(waysOf(config), func(w *way) bool { return !isEncrypted(w) })
	if len(ways) > 0 && f.root != "" {
		if _, err := f.roots(); err != nil {
			return err
		}
		for _, w := range slices.DeleteFunc(slices.Clone(ways), isUnverified) {
			f.verifyServer(w.TLSConfig)
		}
	}
	if len(ways) == 0 || f.cert == "" || config.SSLCertMode == "disable" {
		return nil
	}
	for _, w := range ways {
		w.TLSConfig.GetClientCertificate = f.clientCertificate
	}
	_, err := f.clientCertificate(nil)
	return err
}

// verifyServer replaces the driver's check with one that reads the roots at each login, so that they can be renewed.
func (f files) verifyServer(config *tls.Config) {
	name := "" // Only verify-full compares it.
	if !config.InsecureSkipVerify {
		name = config.ServerName
	}
	config.InsecureSkipVerify, config.VerifyPeerCertificate = true, nil
	config.VerifyConnection = func(state tls.ConnectionState) (err error) {
		options := x509.VerifyOptions{DNSName: name, Intermediates: x509.NewCertPool()}
		for _, certificate := range state.PeerCertificates[1:] {
			options.Intermediates.AddCert(certificate)
		}
		if options.Roots, err = f.roots(); err == nil {
			_, err = state.PeerCertificates[0].Verify(options)
		}
		if err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		return nil
	}
}

func (f files) roots() (*x509.CertPool, error) {
	data, err := os.ReadFile(f.root)
	if err != nil {
		return nil, fmt.Errorf("sslrootcert: %w", err)
	}
	roots, found := textfile.Certificates(data)
	if !found {
		return nil, fmt.Errorf("sslrootcert: %s holds no PEM certificate", f.root)
	}
	return roots, nil
}

// clientCertificate reads the files at each login, so that they can be renewed.
func (f files) clientCertificate(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
	pair, err := textfile.LoadLockedKeyPair(f.cert, f.key, f.password)
	if err != nil {
		return nil, fmt.Errorf("sslcert, sslkey or sslpassword: %w", err)
	}
	if request != nil && request.SupportsCertificate(&pair) != nil {
		return new(tls.Certificate), nil
	}
	return &pair, nil
}

var versions = map[string]uint16{"": 0, "tlsv1": tls.VersionTLS10, "tlsv1.1": tls.VersionTLS11, "tlsv1.2": tls.VersionTLS12, "tlsv1.3": tls.VersionTLS13}

func limitVersions(ways []*way, settings map[string]string) error {
	var limits [2]uint16
	for i, name := range []string{"ssl_min_protocol_version", "ssl_max_protocol_version"} {
		var known bool
		if limits[i], known = versions[strings.ToLower(settings[name])]; !known {
			return fmt.Errorf("%s is %q: want TLSv1, TLSv1.1, TLSv1.2 or TLSv1.3", name, settings[name])
		}
	}
	least, most := cmp.Or(limits[0], tls.VersionTLS12), limits[1]
	if most != 0 && most < least {
		return errors.New("ssl_max_protocol_version is below ssl_min_protocol_version, which is TLSv1.2 by default")
	}
	for _, w := range ways {
		if isEncrypted(w) {
			w.TLSConfig.MinVersion, w.TLSConfig.MaxVersion = least, most
		}
	}
	return nil
}
