package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

// diagnose lists causes before their effects, and leaves out an effect that says nothing more.
func (c *Cluster) diagnose() {
	problem := func(format string, args ...any) { c.Problems = append(c.Problems, fmt.Sprintf(format, args...)) }
	for _, n := range c.Nodes {
		advice := "Results are stale, because " + n.Undecided
		if n.Undecided != "" && n.State != Ready && !slices.Contains(c.Problems, advice) {
			problem("%s", advice)
		}
		if len(n.Awaited) > 0 {
			problem("%s waits for a node with a longer log. Start %s. Otherwise it copies the tables again in %.0f s, which resets every subscription.",
				n.Address, strings.Join(n.Awaited, " and "), n.CopyInS)
		}
		c.Problems = append(c.Problems, n.Waits...)
	}
	outage := c.databaseTrouble()
	if outage != "" {
		problem("The nodes cannot use the database (%s). Results are stale until it is back, and then go on by themselves.", outage)
	} else if c.Reader == "" {
		problem("No node reads the database's log.")
	}
	for _, n := range c.Nodes {
		if n.Role == member.RoleReader && n.Address != c.Reader {
			problem("Both %s and %s read a database's log. Check that their URLs lead to the same server.", n.Address, c.Reader)
		}
		c.diagnoseNode(&n, outage != "", problem)
	}
}

func (c *Cluster) diagnoseNode(n *Node, outage bool, problem func(format string, args ...any)) {
	if n.Refused {
		problem("The database refuses %s, so it cannot become the reader: %s.", n.Address, cmp.Or(n.Refusal, "see its log"))
	}
	for _, outage := range n.KeyOutages {
		problem("%s cannot fetch %s", n.Address, outage)
	}
	if n.Stalled {
		problem("The disk of %s does not answer.", n.Address)
	}
	if n.Unbacked && !outage {
		problem("No node stands by to take over from %s.", n.Address)
	}
	if n.Uncapped {
		problem("max_slot_wal_keep_size is unlimited, so the database's disk would fill while all nodes are down. Run fanlight setup again.")
	}
	if n.AuditTrouble != "" {
		problem("The audit log of %s cannot be written, and may lose lines: %s.", n.Address, n.AuditTrouble)
	}
	switch {
	case n.State == Down:
		problem("%s is stopped, or out of touch with %s.", n.Address, c.Asked)
	case n.State == Behind && !outage:
		problem("%s %s", n.Address, n.whyBehind())
	}
	if n.Overdue > 0 && !outage {
		problem("First results are late on %s: %d waiting, for up to %.0f s. %s", n.Address, n.Overdue, n.LongestWaitS, n.whyOverdue())
	}
}

// databaseTrouble is empty unless no node is ready, and one cannot use the database for a reason that has no line of its own.
func (c *Cluster) databaseTrouble() (cause string) {
	for _, n := range c.Nodes {
		if n.State == Ready || n.Overloaded || n.Keyless || n.Undecided != "" || n.Refused {
			return ""
		}
		cause = cmp.Or(cause, n.DatabaseTrouble)
	}
	return cause
}

func (n *Node) whyBehind() string {
	switch {
	case n.Overloaded:
		return "delivers more than 2 s late, and sends clients to other nodes. See its cores and the costliest queries, or add nodes."
	case n.Keyless:
		return "has no key to verify tokens with, and signs nobody in."
	default:
		return "is not up to date with the database, and starts no subscription."
	}
}

func (n *Node) whyOverdue() string {
	switch {
	case n.State == Behind:
		return "They wait for the node to catch up."
	case n.WindowsFull:
		return "Its windows are near --max-windows-mib, so they wait for memory."
	case n.WaitingRunners == 0 && n.TablesCopying > 0:
		return "A table is being copied again."
	}
	cause := "They are being computed, or wait for an index or a migration."
	if n.WaitingRunners > 0 {
		cause = fmt.Sprintf("Its cores are busy with other first results, with %d more users in line.", n.WaitingRunners)
	}
	if n.OverdueQuery != "" {
		cause += " The query that most of them wait for is: " + shorten(n.OverdueQuery)
	}
	return cause
}
