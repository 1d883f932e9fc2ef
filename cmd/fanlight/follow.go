package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/fanlight/fanlight/internal/serve/node"
)

// followTimeout is longer than a node waits for the host to take writes.
const followTimeout = 30 * time.Second

type followCommand struct {
	Admin string `default:"127.0.0.1:7401" placeholder:"URL" help:"The admin address of any node, as a URL or HOST:PORT (${default})."`
	adminFlags
	Host string `arg:"" help:"The primary, as the nodes' --db spells it. The port can be left out if that leaves one host."`
}

func (*followCommand) Help() string {
	return `Tells the cluster which host of --db is the primary, when nodes cannot know: after a crash and a
promotion, or while two hosts take writes. The node waits up to 10 s for that host to take writes,
and tells its peers. Nodes then pass over the server that they left, and over any other that takes
writes now.

Examples:

	fanlight follow db2.internal
	FANLIGHT_ADMIN_PASSWORD=… fanlight follow --admin http://10.0.0.1:7401 10.0.1.2:5432`
}

func (c *followCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, followTimeout)
	defer cancel()
	request, _ := json.Marshal(node.Followed{Host: c.Host}) // A string cannot fail.
	var followed node.Followed
	if err := c.call(ctx, http.MethodPost, c.Admin, "follow", request, &followed); err != nil {
		return err
	}
	_, err := fmt.Printf("Nodes follow %s, on timeline %d.\n", followed.Host, followed.Timeline)
	return err
}
