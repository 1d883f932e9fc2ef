package dburl_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

const mark = "\ufeff"

// selfSigned gives a certificate, its key, and that key with the password "open sesame".
func selfSigned(t *testing.T, name string) (cert, key, locked string) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	testkit.Check(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, DNSNames: []string{name}, IsCA: true, BasicConstraintsValid: true,
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
	}
	signed, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	testkit.Check(t, err)
	secret, err := x509.MarshalECPrivateKey(private)
	testkit.Check(t, err)
	encrypted, err := x509.EncryptPEMBlock(rand.Reader, "EC PRIVATE KEY", secret, []byte("open sesame"), x509.PEMCipherAES128) //nolint:staticcheck // libpq takes such keys.
	testkit.Check(t, err)
	text := func(block *pem.Block) string { return string(pem.EncodeToMemory(block)) }
	return text(&pem.Block{Type: "CERTIFICATE", Bytes: signed}), text(&pem.Block{Type: "EC PRIVATE KEY", Bytes: secret}), text(encrypted)
}

// wantLogin takes the session's version of TLS, "plain", or a part of the error.
func wantLogin(t *testing.T, url, want string) {
	t.Helper()
	var got string
	conn, err := dburl.Connect(t.Context(), url)
	if err == nil {
		defer conn.Close(t.Context())
		err = conn.QueryRow(t.Context(), "SELECT coalesce(version, 'plain') FROM pg_stat_ssl WHERE pid = pg_backend_pid()").Scan(&got)
	}
	if succeeds := want == "plain" || strings.HasPrefix(want, "TLSv"); succeeds && got != want || !succeeds && (err == nil || !strings.Contains(err.Error(), want)) {
		t.Errorf("%s gave %q and %v, want %q", url, got, err, want)
	}
}

func TestLoginsGoAsWithLibpq(t *testing.T) {
	home := t.TempDir()
	file := func(name, content string) string {
		path := filepath.Join(home, name)
		testkit.Check(t, os.MkdirAll(filepath.Dir(path), 0o700))
		testkit.Check(t, os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	serverCert, serverKey, _ := selfSigned(t, "db.invalid")
	annCert, annKey, annLocked := selfSigned(t, "ann")
	server := pgtest.Start(t)
	server.WriteFile(t, "data/server.crt", []byte(serverCert))
	server.WriteFile(t, "data/server.key", []byte(serverKey))
	server.WriteFile(t, "data/clients.crt", []byte(annCert))
	server.WriteFile(t, "data/pg_hba.conf", []byte("hostssl all ann 127.0.0.1/32 cert\nhost all postgres 127.0.0.1/32 scram-sha-256\n"))
	for _, sql := range []string{"CREATE ROLE ann LOGIN", "ALTER SYSTEM SET ssl = on", "ALTER SYSTEM SET ssl_ca_file = 'clients.crt'"} {
		pgtest.Exec(t, server.URL(), sql)
	}
	server.Restart(t)
	t.Setenv("HOME", home)
	db := server.URL()
	named := strings.Replace(db, "127.0.0.1", "db.invalid", 1)
	root, stranger := file("root", mark+annCert+mark+serverCert), file("stranger", mark+annCert)
	ann := db + "?user=ann&sslmode=require&sslcert=" + file("cert", mark+annCert) + "&sslkey="

	t.Run("marked files", func(t *testing.T) {
		wantLogin(t, db+"?sslmode=verify-ca&sslrootcert="+root, "TLSv1.3")
		wantLogin(t, db+"?sslmode=require&sslrootcert="+root, "TLSv1.3")
		wantLogin(t, db+"?sslmode=verify-full&sslrootcert="+root, "x509")
		for _, mode := range []string{"sslmode=require", "sslmode=verify-ca", "ssl=true", "requiressl=1"} {
			wantLogin(t, db+"?sslrootcert="+stranger+"&"+mode, "unknown authority")
		}
		wantLogin(t, db+"?sslrootcert="+stranger, "TLSv1.3")
		wantLogin(t, db+"?sslmode=require&sslrootcert="+file("empty", mark), "holds no PEM certificate")
		wantLogin(t, ann+file("key", mark+annKey), "TLSv1.3")
		wantLogin(t, ann+file("key", mark+annKey)+"&sslcertmode=require", "TLSv1.3")
		wantLogin(t, ann+file("key", mark+annKey)+"&sslcertmode=disable", "client certificate")
		wantLogin(t, ann+file("locked", mark+annLocked)+"&sslpassword=open%20sesame", "TLSv1.3")
		wantLogin(t, ann+file("locked", mark+annLocked), "sslpassword")
	})
	t.Run("options", func(t *testing.T) {
		for query, want := range map[string]string{
			"keepalives=1&gssencmode=prefer&client_encoding=auto&tcp_user_timeout=9000&sslcrl=&": "TLSv1.3",

			"ssl_min_protocol_version=TLSv1.2":  "TLSv1.3",
			"ssl_max_protocol_version=tlsv1.2":  "TLSv1.2",
			"ssl_max_protocol_version=TLSv1.1":  "is below",
			"ssl_min_protocol_version=1.3":      "want TLSv1,",
			"sslmode=disable&requirepeer=ann":   "plain",
			"sslmode=disable&requiressl=1":      "TLSv1.3",
			"sslcrl=revoked.pem":                "not supported",
			"gssencmode=require":                "not supported",
			"oauth_issuer=x":                    "not supported",
			"host=/nowhere&requirepeer=ann":     "not supported",
			"host=/nowhere&hostaddr=127.0.0.1":  "TLSv1.3",
			"host=/nowhere&hostaddr=/elsewhere": "IP address",
			"hostaddr=127.0.0.1,127.0.0.1":      "2 addresses for 1",
		} {
			wantLogin(t, db+"?"+query, want)
		}
		wantLogin(t, named+"?hostaddr=127.0.0.1&sslmode=verify-full&sslrootcert="+root, "TLSv1.3")
		wantLogin(t, named+"?host=other.invalid,db.invalid&hostaddr=127.0.0.1,127.0.0.1&sslmode=verify-full&sslrootcert="+root, "TLSv1.3")
		wantLogin(t, named+"?host=other.invalid&hostaddr=127.0.0.1&sslmode=verify-full&sslrootcert="+root, "not other.invalid")
	})
	t.Run("PGHOSTADDR", func(t *testing.T) {
		t.Setenv("PGHOSTADDR", "127.0.0.1")
		wantLogin(t, named+"?sslmode=verify-full&sslrootcert="+root, "TLSv1.3")
		t.Setenv("PGHOSTADDR", "nowhere")
		wantLogin(t, db, "IP address")
		wantLogin(t, db+"?hostaddr=", "TLSv1.3")
		wantLogin(t, named+"?hostaddr=127.0.0.1", "TLSv1.3")
	})
	t.Run("PGREQUIRESSL", func(t *testing.T) {
		t.Setenv("PGREQUIRESSL", "1")
		wantLogin(t, db+"?sslrootcert="+stranger, "unknown authority")
		wantLogin(t, db+"?sslmode=disable", "plain")
		wantLogin(t, db+"?requiressl=0&sslrootcert="+stranger, "TLSv1.3")
		for text, wantTLS := range map[string]bool{"host=127.0.0.1": true, "host=127.0.0.1 sslmode = disable": false} {
			config, err := dburl.Parse(text)
			testkit.Check(t, err)
			if c := config.ConnConfig; len(c.Fallbacks) > 0 || (c.TLSConfig != nil) != wantTLS {
				t.Errorf("%s: TLS must be the only way: %t", text, wantTLS)
			}
		}
		t.Setenv("PGSSLMODE", "disable")
		wantLogin(t, db, "plain")
	})
	t.Run("the home directory, the environment, a service and the URL, from weakest to strongest", func(t *testing.T) {
		file(".postgresql/root.crt", mark+annCert)
		wantLogin(t, db+"?sslmode=require", "unknown authority")
		t.Setenv("PGSSLROOTCERT", root)
		wantLogin(t, db+"?sslmode=require", "TLSv1.3")
		file(".pg_service.conf", "[app]\nsslmode=require\nssl_max_protocol_version=TLSv1.2\nsslrootcert="+stranger+"\n")
		wantLogin(t, db+"?service=app", "unknown authority")
		wantLogin(t, db+"?service=app&sslrootcert="+root, "TLSv1.2")
		testkit.Check(t, os.RemoveAll(filepath.Join(home, ".postgresql")))
	})
	t.Run("roots that are renewed", func(t *testing.T) {
		for _, mode := range []string{"require", "verify-ca", "verify-full"} {
			config, err := dburl.Parse(named + "?hostaddr=127.0.0.1&sslmode=" + mode + "&sslrootcert=" + file("renewed", annCert))
			testkit.Check(t, err)
			for _, roots := range []string{annCert, serverCert, "", serverCert, annCert} {
				file("renewed", roots)
				conn, err := pgx.ConnectConfig(t.Context(), config.ConnConfig)
				if err == nil {
					conn.Close(t.Context())
				}
				if _, distrusted := errors.AsType[*tls.CertificateVerificationError](err); distrusted == (roots == serverCert) || (err != nil) != distrusted {
					t.Errorf("under %s, with the server's root (%t), a login gave %v", mode, roots == serverCert, err)
				}
			}
		}
	})
	t.Run("a server below the least version", func(t *testing.T) {
		pgtest.Exec(t, db, "ALTER SYSTEM SET ssl_max_protocol_version = 'TLSv1.2'")
		server.Restart(t)
		wantLogin(t, db+"?sslmode=require&ssl_min_protocol_version=TLSv1.3", "protocol version")
		t.Setenv("PGSSLMINPROTOCOLVERSION", "TLSv1.3")
		wantLogin(t, db+"?sslmode=require", "protocol version")
	})
}
