package crowd

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/fanlight/fanlight/client"
)

// Fanlight is the Driver for Fanlight's own client, which takes every commit as a step.
func Fanlight(ctx context.Context, user User, notices chan<- *Notice) error {
	c, err := client.New(client.Config{URLs: []string{user.URL}, Token: user.Token, OnEvent: func(e *client.Event) {
		now := time.Now()
		if e.Kind == client.EventDisconnected || e.Kind == client.EventFailed {
			notices <- &Notice{Trouble: fmt.Sprint("a connection was lost: ", e.Err)}
		}
		for _, change := range e.Changes {
			watch := change.Subscription.Query().Tag.(int)
			switch {
			case change.Err != nil:
				notices <- &Notice{Trouble: change.Err.Error()}
			case watch == 0:
			case change.Kind == client.ChangeUpdate:
				notices <- &Notice{Watch: watch, Micros: now.UnixMicro(), CommitMicros: e.CommitTime.UnixMicro(), Rows: rowsJSON(change.Rows)}
			default:
				notices <- &Notice{Watch: watch, Micros: now.UnixMicro(), Rows: rowsJSON(change.Rows)}
			}
		}
	}})
	if err != nil {
		return err
	}
	var opened []*client.Subscription
	for _, s := range user.Subscriptions {
		query := client.Query{SQL: s.SQL, Tag: s.Watch}
		for _, param := range s.Params {
			query.Params = append(query.Params, client.Text(param))
		}
		opened = append(opened, c.Subscribe(query))
	}
	for _, s := range opened {
		if _, err := s.Wait(ctx); err != nil {
			return err
		}
	}
	return nil
}

func rowsJSON(rows []client.Row) json.RawMessage {
	texts := make([][]*string, len(rows))
	for i, row := range rows {
		texts[i] = make([]*string, len(row))
		for j := range row {
			if !row[j].Null {
				texts[i][j] = &row[j].Text
			}
		}
	}
	encoded, _ := json.Marshal(texts) // Strings always encode.
	return encoded
}
