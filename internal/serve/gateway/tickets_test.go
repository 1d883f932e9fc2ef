package gateway

import (
	"crypto/tls"
	"testing"
	"time"
)

func TestTicketKeysRotate(t *testing.T) {
	issued, secrets := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC), []string{"secret"}
	// This is the encoding of a TLS 1.3 server's session with no certificates.
	session, err := tls.ParseSessionState([]byte{3, 4, 1, 0x13, 1, 0, 0, 0, 0, 0, 0, 0, 1, 1, 42, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0})
	if err != nil {
		t.Fatal(err)
	}
	ticket, err := (&tickets{secrets: secrets}).keysAt(issued).EncryptTicket(tls.ConnectionState{}, session)
	if err != nil {
		t.Fatal(err)
	}
	other := &tickets{secrets: secrets}
	for days, want := range map[int]bool{-2: false, -1: true, 0: true, 7: true, 8: false} {
		if opened, err := other.keysAt(issued.AddDate(0, 0, days)).DecryptTicket(ticket, tls.ConnectionState{}); err != nil || opened != nil != want {
			t.Errorf("after %d days: %v, %v", days, opened, err)
		}
	}
}
