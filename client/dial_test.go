package client

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestOnlyARefusedHandshakeCostsTheTicket(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	for ending, kept := range map[string]bool{"abandoned": true, "cut off": true, "refused": false} {
		c := &Client{tls: withTicket(&tls.Config{InsecureSkipVerify: true})}
		first := &http.Client{Transport: &http.Transport{TLSClientConfig: c.tls, DisableKeepAlives: true}}
		response, err := first.Get(server.URL)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()

		ctx, abandon := context.WithCancel(t.Context())
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			_, _ = far.Read(make([]byte, 64<<10))
			switch ending {
			case "abandoned":
				abandon()
				_, _ = io.Copy(io.Discard, far)
			case "refused":
				_, _ = far.Write([]byte{21, 3, 3, 0, 2, 2, 51}) // the alert decrypt_error
			}
		}()
		err = c.shakeHands(ctx, tls.Client(near, c.tls))
		abandon()
		if _, has := c.tls.ClientSessionCache.Get(""); err == nil || has != kept {
			t.Errorf("%s: the handshake gave %v, and the ticket is kept: %v", ending, err, has)
		}
	}
}
