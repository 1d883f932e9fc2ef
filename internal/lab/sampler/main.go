// Sampler records where one Linux machine's time goes during a benchmark, as a line of JSON a second.
// Run it on every machine, and subtract two lines to get the shares of the time between them:
//
//	go run ./internal/lab/sampler --listen :7600 --peer db:7600 --metrics http://127.0.0.1:7401/metrics > samples.jsonl
//
// It tells the time to whoever asks, so keep it on a private network.
package main

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"github.com/prometheus/procfs"

	"github.com/fanlight/fanlight/internal/base/wait"
)

type options struct {
	Listen  string   `placeholder:"HOST:PORT" help:"Tell other samplers the time here."`
	Peer    []string `placeholder:"HOST:PORT" help:"Time round trips to these samplers, and compare clocks."`
	Metrics string   `placeholder:"URL" help:"Also record this node's metrics, as from http://:PASSWORD@127.0.0.1:7401/metrics."`
}

// sample is one line. Counters have run since the machine or the process started.
type sample struct {
	Unix float64 `json:"unix"`
	machine
	Programs map[string]usage `json:"programs"`
	Peers    map[string]trips `json:"peers,omitempty"`
	// Metrics has the series that have changed since the line before.
	Metrics map[string]float64 `json:"metrics,omitempty"`
}

func main() {
	var o options
	command := kong.Parse(&o, kong.Description("Prints this machine's use of cores, disks and network once a second, until it is interrupted."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command.FatalIfErrorf(o.run(ctx, os.Stdout))
}

func (o *options) run(ctx context.Context, to io.Writer) error {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	if o.Listen != "" {
		listener, err := net.Listen("tcp", o.Listen)
		if err != nil {
			return err
		}
		defer listener.Close()
		go tellTime(listener)
	}
	peers := map[string]*peer{}
	for _, address := range o.Peer {
		peers[address] = new(peer)
		go peers[address].follow(ctx, address)
	}
	out, running, node := json.NewEncoder(to), newPrograms(fs), metrics{url: o.Metrics, last: map[string]float64{}}
	for wait.Sleep(ctx, time.Until(time.Now().Truncate(time.Second).Add(time.Second))) == nil {
		s := sample{Unix: float64(time.Now().UnixMilli()) / 1000, Peers: map[string]trips{}}
		if s.machine, err = readMachine(fs); err != nil {
			return err
		}
		if s.Programs, err = running.read(); err != nil {
			return err
		}
		for address, p := range peers {
			s.Peers[address] = p.take()
		}
		s.Metrics = node.changes(ctx)
		if err := out.Encode(s); err != nil {
			return err
		}
	}
	return nil
}
