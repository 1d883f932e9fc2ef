package node

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"runtime/debug"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/format/revocation"
	"github.com/fanlight/fanlight/internal/serve/node/status"
)

const (
	// reportTimeout is how long a peer has to report, and surveyLife how long the reports are reused,
	// so that any number of dashboards cost the cluster no more than one.
	reportTimeout = 2 * time.Second
	surveyLife    = 500 * time.Millisecond
	// unheardTimeout is shorter, because a machine that is off makes every survey wait that long.
	unheardTimeout = 500 * time.Millisecond
)

// question is what one node asks another for an operator. The empty one asks for a status.Report.
type question struct {
	// Explain asks for an explanation, if the user has a connection there.
	Explain *ExplainRequest `json:"explain,omitempty"`
	// Inspect asks for the connections whose token has a claim.
	Inspect *revocation.Target `json:"inspect,omitempty"`
}

// answer is the cluster's Config.Answer.
func (n *node) answer(ctx context.Context, text []byte) []byte {
	// The admin address survives a fault in a report, and a node that is asked through it must too.
	defer func() {
		if v := recover(); v != nil {
			slog.Error("answering a peer hit an internal error; please report it", "panic", v, "stack", string(debug.Stack()))
		}
	}()
	select {
	case <-n.started:
	case <-ctx.Done():
		return nil
	}
	var q question
	var answer any
	switch {
	case json.Unmarshal(text, &q) != nil:
	case q.Inspect != nil:
		answer = inspected{n.inspectHere(ctx, *q.Inspect)}
	case q.Explain == nil:
		answer = n.report()
	default:
		answer = n.explainIfConnected(ctx, q.Explain)
	}
	text, _ = json.Marshal(answer) // An empty answer counts as none.
	return text
}

// askPeers puts a question to every live peer at once, and gives the answers by address.
func askPeers[T any](ctx context.Context, n *node, q question) map[string]T {
	var live []string
	for _, peer := range n.member.Status().Peers {
		if peer.Live {
			live = append(live, peer.Address)
		}
	}
	return ask[T](ctx, n, live, q)
}

func ask[T any](ctx context.Context, n *node, addresses []string, q question) map[string]T {
	text, _ := json.Marshal(q) // It holds only strings.
	var mu sync.Mutex
	var asking sync.WaitGroup
	answers := map[string]T{}
	for _, address := range addresses {
		asking.Go(func() {
			var answer *T
			reply, err := n.member.Ask(ctx, address, text)
			if err == nil {
				err = json.Unmarshal(reply, &answer)
			}
			if err != nil {
				slog.Debug("a peer did not answer", "peer", address, "error", err)
			} else if answer != nil {
				mu.Lock()
				defer mu.Unlock()
				answers[address] = *answer
			}
		})
	}
	asking.Wait()
	return answers
}

func (n *node) state() status.State {
	select {
	case <-n.stopping:
		return status.Draining
	default:
	}
	if !n.ready() {
		return status.Behind
	}
	return status.Ready
}

func (n *node) report() status.Report {
	var queries []status.Query
	for _, cost := range n.engine.Costs() {
		queries = append(queries, status.Query(cost))
	}
	view := n.member.Status()
	report := n.recorder.Report(status.Node{
		Address: view.Address, State: n.state(), Role: view.Role, Upstream: view.Upstream, Version: n.config.Version,
		History: view.History, Position: view.Applied, Refused: view.Refused, Refusal: view.Refusal, Stalled: view.Stalled, Unbacked: view.Unbacked, Uncapped: n.member.SlotUncapped(),
		Awaited: view.Awaited, CopyInS: view.CopyIn.Seconds(),
		Undecided:  n.member.Undecided(),
		Waits:      n.member.Waits(),
		KeyOutages: n.keyOutages(),
		Notes:      n.member.Notes(),
		URL:        n.clientURL(view.Address),
		Admin:      publicURL("http", n.config.AdminTLS, n.adminAddress, view.Address),
	}, queries)
	report.Node.DatabaseTrouble, report.Node.Overloaded = view.DatabaseTrouble, n.overloaded.Load()
	if front := n.front.Load(); front != nil {
		overdue := front.Overdue()
		report.Node.Overdue, report.Node.LongestWaitS, report.Node.OverdueQuery = overdue.Count, overdue.Longest.Seconds(), overdue.Query
	}
	if err := n.audit.Trouble(); err != nil {
		report.Node.AuditTrouble = err.Error()
	}
	report.Node.Keyless = n.verifier.Keyless()
	for _, t := range n.member.Tables() {
		if t.Rows > 0 {
			name := t.Table.Schema + "." + t.Table.Name
			report.Tables = append(report.Tables, status.Table{Name: name, Rows: t.Rows, Bytes: t.RowBytes, MemoryBytes: t.MemoryBytes, Partial: t.Partial})
		}
	}
	report.Tables = status.Largest(report.Tables)
	return report
}

// publicURL is how a listener is reached from where the node's peers are, or empty if it is not.
func publicURL(scheme string, secure bool, listener, advertised string) string {
	host, port, _ := net.SplitHostPort(listener) // Both are addresses in use.
	own, _, _ := net.SplitHostPort(advertised)
	switch ip := net.ParseIP(host); {
	case ip.IsUnspecified():
		host = own
	case ip.IsLoopback() && own != "localhost" && !net.ParseIP(own).IsLoopback():
		return ""
	}
	if secure {
		scheme += "s"
	}
	return scheme + "://" + net.JoinHostPort(host, port)
}

// lastSurvey is the latest description of the cluster. Its lock is held while a new one is made.
type lastSurvey struct {
	sync.Mutex
	cluster *status.Cluster
	at      time.Time
}

// survey describes the whole cluster, as far as this node can reach it.
func (n *node) survey() *status.Cluster {
	last := &n.lastSurvey
	last.Lock()
	defer last.Unlock()
	if time.Since(last.at) < surveyLife {
		return last.cluster
	}
	ctx, cancel := context.WithTimeout(context.Background(), reportTimeout)
	defer cancel()
	view := n.member.Status()
	answers := askPeers[status.Report](ctx, n, question{})
	reports := []status.Report{n.report()}
	for _, peer := range view.Peers {
		report, answered := answers[peer.Address]
		if !answered {
			report.Node = status.Node{Address: peer.Address, State: status.Down, History: peer.History, Position: peer.Head}
		}
		reports = append(reports, report)
	}
	last.cluster, last.at = status.Merge(append(reports, n.absent(view.Unheard)...)), time.Now()
	return last.cluster
}

// absent describes those of some addresses at which no node answers. One that does is a known node
// under another name, or is about to be heard.
func (n *node) absent(addresses []string) (reports []status.Report) {
	ctx, cancel := context.WithTimeout(context.Background(), unheardTimeout)
	defer cancel()
	answers := ask[status.Report](ctx, n, addresses, question{})
	for _, address := range addresses {
		if _, answered := answers[address]; !answered {
			reports = append(reports, status.Report{Node: status.Node{Address: address, State: status.Down}})
		}
	}
	return reports
}
