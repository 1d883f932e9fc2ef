// Package password stores and checks passwords with SCRAM-SHA-256, in PostgreSQL's format.
package password

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"github.com/xdg-go/scram"
)

// Mechanism is the SASL name of the exchange.
const Mechanism = "SCRAM-SHA-256"

const iterations = 4096

var secretFormat = regexp.MustCompile(`^SCRAM-SHA-256\$(\d{1,9}):([^$]+)\$([^:]+):(.+)$`)

// Secret is what a server keeps of a password. A text that is a secret already is kept as it is,
// since psql's \password sends one.
func Secret(password string) (string, error) {
	if _, err := parseSecret(password); err == nil {
		return password, nil
	}
	client, err := scram.SHA256.NewClient("", password, "")
	if err != nil { // As in PostgreSQL, a password that SASLprep refuses is taken as bytes.
		if client, err = scram.SHA256.NewClientUnprepped("", password, ""); err != nil {
			return "", err
		}
	}
	stored, err := client.GetStoredCredentialsWithError(scram.KeyFactors{Salt: rand.Text(), Iters: iterations})
	text := base64.StdEncoding.EncodeToString
	return fmt.Sprintf("%s$%d:%s$%s:%s", Mechanism, iterations, text([]byte(stored.Salt)), text(stored.StoredKey), text(stored.ServerKey)), err
}

func parseSecret(secret string) (scram.StoredCredentials, error) {
	fields := secretFormat.FindStringSubmatch(secret)
	if fields == nil {
		return scram.StoredCredentials{}, errors.New("not a SCRAM secret")
	}
	count, countErr := strconv.Atoi(fields[1])
	salt, saltErr := base64.StdEncoding.DecodeString(fields[2])
	storedKey, storedErr := base64.StdEncoding.DecodeString(fields[3])
	serverKey, serverErr := base64.StdEncoding.DecodeString(fields[4])
	return scram.StoredCredentials{KeyFactors: scram.KeyFactors{Salt: string(salt), Iters: count}, StoredKey: storedKey, ServerKey: serverKey},
		errors.Join(countErr, saltErr, storedErr, serverErr)
}

// Exchange starts the server's side of a login. With an empty secret it runs to its end and fails,
// as it does for a wrong password.
func Exchange(secret string) (*scram.ServerConversation, error) {
	var err error
	if secret == "" {
		if secret, err = Secret(rand.Text()); err != nil {
			return nil, err
		}
	}
	server, err := scram.SHA256.NewServer(func(string) (scram.StoredCredentials, error) { return parseSecret(secret) })
	if err != nil {
		return nil, err
	}
	return server.NewConversation(), nil
}
