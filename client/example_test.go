package client_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/fanlight/fanlight/client"
)

func Example() {
	c, err := client.New(client.Config{URLs: []string{"ws://a:7400", "ws://b:7400"}, Token: os.Getenv("TOKEN")})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	jobs := c.Subscribe(client.Query{
		SQL:    "SELECT id, title FROM jobs WHERE region_id = $1 ORDER BY created_at DESC LIMIT 10",
		Params: []client.Cell{client.Text("7")},
	})
	for {
		changed := jobs.Changed()
		result := jobs.Result()
		fmt.Println(result.State, result.Position, result.Rows)
		if result.State == client.Failed {
			return
		}
		<-changed
	}
}

// OnEvent sees every transaction as its own step, with all the results that it changed.
func ExampleConfig_onEvent() {
	c, err := client.New(client.Config{
		URLs:  []string{"ws://a:7400"},
		Token: os.Getenv("TOKEN"),
		OnEvent: func(e *client.Event) {
			for _, change := range e.Changes {
				fmt.Println(e.Position, change.Subscription.Query().Tag, change.Kind, change.Rows)
			}
		},
	})
	if err != nil {
		log.Fatal(err)
	}
	c.Subscribe(client.Query{SQL: "SELECT count(*) FROM jobs WHERE status = 'open'", Tag: "open"})
	c.Subscribe(client.Query{SQL: "SELECT count(*) FROM jobs WHERE status = 'assigned'", Tag: "assigned"})
	select {}
}

// To read your own write, wait for a position that includes it.
func ExampleClient_WaitFor() {
	c, err := client.New(client.Config{URLs: []string{"ws://a:7400"}, Token: os.Getenv("TOKEN")})
	if err != nil {
		log.Fatal(err)
	}
	jobs := c.Subscribe(client.Query{SQL: "SELECT id, title FROM jobs ORDER BY id DESC LIMIT 10"})

	// After the commit, SELECT pg_current_wal_insert_lsn() gave this.
	position, err := client.ParsePosition("0/16B3748")
	if err != nil {
		log.Fatal(err)
	}
	if err := c.WaitFor(context.Background(), position); err != nil {
		log.Fatal(err)
	}
	fmt.Println(jobs.Wait(context.Background()))
}
