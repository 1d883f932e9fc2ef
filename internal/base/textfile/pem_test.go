package textfile

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestPEMReadsHoweverItWasSaved(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	server.Close()
	der, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	key := string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}))
	certificate := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	for name, save := range map[string]func(string) string{
		"clean":           func(text string) string { return text },
		"a mark and CRLF": func(text string) string { return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") },
		"UTF-16": func(text string) string {
			wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
			return wide
		},
	} {
		certFile, keyFile := filepath.Join(t.TempDir(), "cert"), filepath.Join(t.TempDir(), "key")
		chain := []byte(save(certificate) + save(certificate))
		if err := errors.Join(os.WriteFile(certFile, chain, 0o600), os.WriteFile(keyFile, []byte(save(key)), 0o600)); err != nil {
			t.Fatal(err)
		}
		if pair, err := LoadLockedKeyPair(certFile, keyFile, ""); err != nil || len(pair.Certificate) != 2 {
			t.Errorf("%s: got a chain of %d, %v", name, len(pair.Certificate), err)
		}
		if _, err := Trusting(chain); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, err := Trusting([]byte{}); err == nil {
		t.Error("an empty file was taken for none")
	}
}
