package local

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"
)

const secretsVersion = 1

// secrets are made once for a directory, so that its data and its tokens outlive a restart.
type secrets struct {
	Version  int    `json:"version"`
	Password string `json:"password"`
	JWT      string `json:"jwt"`
	Cluster  string `json:"cluster"`
}

// NewSecret makes a random secret of 260 bits.
func NewSecret() string { return rand.Text() + rand.Text() }

func loadSecrets(dir string) (secrets, error) {
	path := filepath.Join(dir, "secrets.json")
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(text) == 0 { // A power cut can leave it empty.
		s := secrets{Version: secretsVersion, Password: rand.Text(), JWT: NewSecret(), Cluster: NewSecret()}
		if text, err = json.Marshal(s); err != nil {
			return secrets{}, err
		}
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_SYNC, 0o600)
		if err != nil {
			return secrets{}, err
		}
		_, err = file.Write(text)
		return s, errors.Join(err, file.Close())
	} else if err != nil {
		return secrets{}, err
	}
	var s secrets
	if err := json.Unmarshal(text, &s); err != nil {
		return secrets{}, fmt.Errorf("%s: %w", path, err)
	}
	if s.Version != secretsVersion {
		return secrets{}, fmt.Errorf("%s has format %d, and this release reads format %d", path, s.Version, secretsVersion)
	}
	return s, nil
}

// writeCertificate makes a self-signed certificate for the loopback address, and returns it as PEM.
func writeCertificate(certFile, keyFile string) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		NotBefore:   time.Now().Add(-time.Hour),
		NotAfter:    time.Now().AddDate(1, 0, 0),
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	certDER, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	cert := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER})
	return cert, errors.Join(
		os.WriteFile(certFile, cert, 0o600),
		os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600))
}
