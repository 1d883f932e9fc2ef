package crowd

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/fanlight/fanlight/peers/polling"
)

// Polling is the Driver for the polling server.
func Polling(ctx context.Context, user User, notices chan<- *Notice) error {
	// The server sends nothing before the request, so the dialler has buffered nothing.
	conn, _, _, err := ws.Dial(ctx, user.URL)
	if err != nil {
		return err
	}
	request := polling.Request{Token: user.Token}
	for _, s := range user.Subscriptions {
		request.Queries = append(request.Queries, polling.Query{SQL: s.SQL, Params: s.Params})
	}
	message, err := json.Marshal(request)
	if err != nil {
		return err
	}
	if err := wsutil.WriteClientText(conn, message); err != nil {
		return err
	}
	for answered := map[int]bool{}; len(answered) < len(user.Subscriptions); {
		place, err := receive(conn, user, notices)
		if err != nil {
			return err
		}
		answered[place] = true
	}
	go func() {
		var err error
		for err == nil {
			_, err = receive(conn, user, notices)
		}
		notices <- &Notice{Trouble: fmt.Sprint("a connection was lost: ", err)}
	}()
	return nil
}

func receive(conn net.Conn, user User, notices chan<- *Notice) (place int, err error) {
	message, err := wsutil.ReadServerText(conn)
	if err != nil {
		return 0, err
	}
	var result polling.Result[json.RawMessage]
	if err := json.Unmarshal(message, &result); err != nil {
		return 0, err
	}
	if watch := user.Subscriptions[result.Place].Watch; watch != 0 {
		notices <- &Notice{Watch: watch, Micros: time.Now().UnixMicro(), Rows: result.Rows}
	}
	return result.Place, nil
}
