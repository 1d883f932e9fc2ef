package textfile

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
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
	roots, found := Certificates(certificates)
	if !found {
		return nil, errors.New("--ca holds no PEM certificate")
	}
	return &tls.Config{RootCAs: roots}, nil
}

// Certificates gives those of a file's content, if it has any.
func Certificates(data []byte) (pool *x509.CertPool, found bool) {
	pool = x509.NewCertPool()
	text, err := readPEM(data)
	return pool, err == nil && pool.AppendCertsFromPEM(text)
}

// LoadLockedKeyPair reads a certificate's chain and its key, as KeyPair does.
func LoadLockedKeyPair(certFile, keyFile, password string) (tls.Certificate, error) {
	files, err := Read(certFile, keyFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	return KeyPair(files[0], files[1], password)
}

// KeyPair parses a certificate's chain and its key, which may have a password, in OpenSSL's traditional format.
func KeyPair(certFile, keyFile File, password string) (_ tls.Certificate, err error) {
	var texts [2][]byte
	for i, file := range []File{certFile, keyFile} {
		if texts[i], err = readPEM([]byte(file.Content)); err != nil {
			return tls.Certificate{}, err
		}
	}
	if block, _ := pem.Decode(texts[1]); block != nil && x509.IsEncryptedPEMBlock(block) { //nolint:staticcheck // libpq takes such keys.
		key, err := x509.DecryptPEMBlock(block, []byte(password)) //nolint:staticcheck // Likewise.
		if err != nil {
			return tls.Certificate{}, fmt.Errorf("%s is encrypted: %w", keyFile.Path, err)
		}
		texts[1] = pem.EncodeToMemory(&pem.Block{Type: block.Type, Bytes: key})
	}
	return tls.X509KeyPair(texts[0], texts[1])
}
