package client_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/jackc/pgx/v5"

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

// To read your own write, take a receipt in its transaction, and wait for that.
func ExampleClient_WaitForWrite() {
	c, err := client.New(client.Config{URLs: []string{"ws://a:7400"}, Token: os.Getenv("TOKEN")})
	if err != nil {
		log.Fatal(err)
	}
	jobs := c.Subscribe(client.Query{SQL: "SELECT id, title FROM jobs ORDER BY id DESC LIMIT 10"})

	ctx := context.Background()
	db, err := pgx.Connect(ctx, os.Getenv("DATABASE_URL"))
	if err != nil {
		log.Fatal(err)
	}
	var receipt string
	err = pgx.BeginFunc(ctx, db, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, "UPDATE jobs SET title = 'Boiler' WHERE id = 7"); err != nil {
			return err
		}
		return tx.QueryRow(ctx, client.ReceiptSQL).Scan(&receipt)
	})
	if err == nil {
		err = c.WaitForWrite(ctx, receipt)
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(jobs.Wait(context.Background()))
}
