package textfile

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"os"
)

// readPEM also drops the marks of later files that were joined to the first. A block after one would be skipped.
func readPEM(data []byte) ([]byte, error) {
	text, err := io.ReadAll(NewReader(bytes.NewReader(data)))
	return bytes.ReplaceAll(text, []byte("\ufeff"), nil), err
}

// Trusting gives the settings that trust only some certificates, or nil for the system's if there is no file.
func Trusting(certificates []byte) (*tls.Config, error) {
	if certificates == nil {
		return nil, nil
	}
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	if text, err := readPEM(certificates); err != nil || !config.RootCAs.AppendCertsFromPEM(text) {
		return nil, errors.New("--ca holds no PEM certificate")
	}
	return config, nil
}

// LoadKeyPair reads a certificate's chain and its key.
func LoadKeyPair(certFile, keyFile string) (tls.Certificate, error) {
	var texts [2][]byte
	for i, name := range []string{certFile, keyFile} {
		data, err := os.ReadFile(name)
		if err == nil {
			texts[i], err = readPEM(data)
		}
		if err != nil {
			return tls.Certificate{}, err
		}
	}
	return tls.X509KeyPair(texts[0], texts[1])
}
