package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/fanlight/fanlight/internal/base/textfile"
	"github.com/fanlight/fanlight/internal/serve/node"
	"github.com/fanlight/fanlight/internal/serve/node/status"
)

// statusTimeout is several times what a node waits for its peers.
const statusTimeout = 8 * time.Second

type statusCommand struct {
	Admin string `default:"127.0.0.1:7401" placeholder:"URL" help:"The admin address of any node, as a URL or HOST:PORT (${default})."`
	adminFlags
	// JSON gives output that a program can read, so turn it on in scripts. It is off because people read the usual form.
	// It gains nothing that was measured, and has no journal entry.
	JSON bool `name:"json" help:"Print one JSON object."`
}

func (*statusCommand) Help() string {
	return `Shows every node, the reader, lag, the log, the database's connections, windows and the costliest
queries. One node asks the others. It exits with 1 only if that node does not answer.

Examples:

	fanlight status
	FANLIGHT_ADMIN_PASSWORD=… fanlight status --admin http://10.0.0.1:7401 --json`
}

func (c *statusCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var cluster status.Cluster
	if err := c.call(ctx, http.MethodGet, c.Admin, "cluster", nil, &cluster); err != nil {
		return err
	}
	return printReport(&cluster, c.JSON)
}

// adminFlags are what it takes to be let in at an admin address.
type adminFlags struct {
	AdminPassword string `placeholder:"PASSWORD" help:"The node's admin password, if it has one."`
	CA            []byte `name:"ca" type:"filecontent" placeholder:"FILE" help:"Trust these PEM certificates for https://, in place of the system's."`
}

// call sends JSON to a path of an admin address, and decodes the answer.
func (f *adminFlags) call(ctx context.Context, method, address, path string, body []byte, answer any) error {
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	base, err := url.Parse(address)
	if err != nil || base.Host == "" || base.Scheme != "http" && base.Scheme != "https" {
		return errors.New("--admin wants a node's admin address, such as http://127.0.0.1:7401")
	}
	request, err := http.NewRequestWithContext(ctx, method, base.JoinPath(path).String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	if f.AdminPassword != "" {
		request.SetBasicAuth("", f.AdminPassword)
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	if f.CA != nil {
		if transport.TLSClientConfig, err = textfile.Trusting(f.CA); err != nil {
			return err
		}
	}
	response, err := (&http.Client{Transport: transport}).Do(request)
	if err != nil {
		return fmt.Errorf("no answer from --admin: %w", err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	var failure node.Failure
	switch {
	case err != nil:
		return err
	case response.StatusCode == http.StatusOK && json.Unmarshal(text, answer) == nil:
		return nil
	case json.Unmarshal(text, &failure) == nil && failure.Code != "":
		return fmt.Errorf("%s (SQLSTATE %s)", failure.Message, failure.Code)
	case response.StatusCode == http.StatusUnauthorized:
		return errors.New("the node wants its admin password: set FANLIGHT_ADMIN_PASSWORD to it")
	default:
		return fmt.Errorf("%s answers %s with %.80q: is it a node's admin address?", base.Redacted(), response.Status, bytes.TrimSpace(text))
	}
}
