package node

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestIdleOperatorsMakeRoomForAHealthCheck(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.ConnState = (&operators{room: 4}).track
	server.Start()
	defer server.Close()
	var idle []net.Conn
	for range 10 {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		testkit.Check(t, err)
		defer conn.Close()
		idle = append(idle, conn)
	}
	response, err := server.Client().Get(server.URL)
	testkit.Check(t, err)
	response.Body.Close()
	for _, conn := range idle[:7] {
		testkit.Check(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		_, err := io.ReadAll(conn)
		testkit.Check(t, err)
	}
}
