package gateway

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"
)

// This fails for a release of Go that has moved the keys, which would otherwise only make deliveries slower.
func TestTheCiphersMemoryIsFound(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	dialer := tls.Dialer{Config: server.Client().Transport.(*http.Transport).TLSClientConfig}
	conn, err := dialer.DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if wrapper, keys := cipherMemory(conn.(*tls.Conn)); wrapper == 0 || keys == 0 {
		t.Errorf("got %#x and %#x", wrapper, keys)
	}
	if wrapper, keys := cipherMemory(tls.Client(conn, nil)); wrapper != 0 || keys != 0 {
		t.Errorf("got %#x and %#x before a handshake", wrapper, keys)
	}
}
