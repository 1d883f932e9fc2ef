package gateway

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"sync"
	"time"
)

const (
	ticketKeyLife = 24 * time.Hour
	// oldTicketKeys covers the 7 days for which TLS lets a ticket be used. A client gets its ticket
	// when it connects, and needs it when its node fails, which may be days later.
	oldTicketKeys = 7
)

// tickets seals TLS sessions under keys that every node derives from the cluster's secrets and the date.
type tickets struct {
	// secrets has the one that seals first.
	secrets []string

	mu   sync.Mutex
	day  int64
	keys *tls.Config
}

// shareTickets lets any node with one of the secrets resume the sessions of config. That is for TLS 1.3
// alone: before it, a ticket's key would also open recorded traffic, so those keys stay random.
func shareTickets(config *tls.Config, secrets ...string) {
	t := &tickets{secrets: secrets}
	keysFor := func(state tls.ConnectionState) *tls.Config {
		if state.Version < tls.VersionTLS13 {
			return config
		}
		return t.keysAt(time.Now())
	}
	config.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		return keysFor(state).EncryptTicket(state, session)
	}
	config.UnwrapSession = func(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
		return keysFor(state).DecryptTicket(ticket, state)
	}
}

func (t *tickets) keysAt(now time.Time) *tls.Config {
	t.mu.Lock()
	defer t.mu.Unlock()
	day := now.Unix() / int64(ticketKeyLife.Seconds())
	if day == t.day {
		return t.keys
	}
	var keys [][32]byte
	for _, secret := range t.secrets {
		if secret == "" {
			continue
		}
		for age := range int64(1 + oldTicketKeys) {
			keys = append(keys, ticketKey(secret, day-age))
		}
		keys = append(keys, ticketKey(secret, day+1)) // Another node's clock may be ahead.
	}
	t.day, t.keys = day, &tls.Config{}
	t.keys.SetSessionTicketKeys(keys)
	return t.keys
}

func ticketKey(secret string, day int64) [32]byte {
	mac := hmac.New(sha256.New, []byte(secret))
	fmt.Fprint(mac, "fanlight TLS ticket key ", day)
	return [32]byte(mac.Sum(nil))
}
