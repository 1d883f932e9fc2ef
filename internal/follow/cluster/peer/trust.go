package peer

import (
	"crypto/ed25519"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"time"
)

const (
	// protocol names the version of everything that peers send each other. TLS negotiates it, and
	// refuses a peer that offers neither this nor the former.
	protocol = "fanlight-peer/4"
	// formerProtocol is release 0.2.0's, so that nodes can be replaced one at a time. Its statuses lack Hurry, and it ignores ours.
	formerProtocol = "fanlight-peer/3"
	certName       = "fanlight-peer"
	// keyRounds slows down guessing the secret from the public key, which anyone who connects sees.
	keyRounds = 100_000
)

// trust turns the cluster's secret into a key that every node has, and trusts only that key, in both
// directions. So there are no certificates to hand out, and none to expire. The key of an alternate
// secret is trusted too and never used, which lets the nodes change secrets one at a time.
func trust(secret, alternate string) (*tls.Config, error) {
	own, root, err := derive(secret)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if pool.AddCert(root); alternate != "" {
		if _, root, err = derive(alternate); err != nil {
			return nil, err
		}
		pool.AddCert(root)
	}
	return &tls.Config{
		Certificates: []tls.Certificate{own},
		RootCAs:      pool, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert, ServerName: certName,
		MinVersion: tls.VersionTLS13, NextProtos: []string{protocol, formerProtocol},
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}, nil
}

// derive gives the certificate that the holders of a secret show, and the one that vouches for it.
func derive(secret string) (tls.Certificate, *x509.Certificate, error) {
	seed, err := pbkdf2.Key(sha256.New, secret, []byte(certName), keyRounds, ed25519.SeedSize)
	if err != nil {
		return tls.Certificate{}, nil, err
	}
	key := ed25519.NewKeyFromSeed(seed)
	start, end := time.Unix(0, 0), time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)
	root := &x509.Certificate{Subject: pkix.Name{CommonName: "fanlight-cluster"}, NotBefore: start, NotAfter: end, IsCA: true, BasicConstraintsValid: true}
	leaf := &x509.Certificate{Subject: pkix.Name{CommonName: certName}, NotBefore: start, NotAfter: end, DNSNames: []string{certName}}
	signedRoot, rootErr := x509.CreateCertificate(rand.Reader, root, root, key.Public(), key)
	signedLeaf, leafErr := x509.CreateCertificate(rand.Reader, leaf, root, key.Public(), key)
	trusted, err := x509.ParseCertificate(signedRoot)
	return tls.Certificate{Certificate: [][]byte{signedLeaf}, PrivateKey: key}, trusted, errors.Join(rootErr, leafErr, err)
}
