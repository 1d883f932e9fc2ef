// Package status describes a cluster for its operators. Each node records its own figures, and any
// node can merge those of all. Nothing here holds a token or a value of a row, and only a User any claim.
package status

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

const (
	// A node reports more queries than the cluster lists, since its own ranking is not the cluster's.
	reportedQueries = 50
	listedQueries   = 20
	listedTables    = 50
	// maxDBConnections is what a cluster promises to stay within.
	maxDBConnections = 8
)

// State says whether a node serves.
type State string

// The states.
const (
	Ready State = "ready"
	// Behind is a node that is starting, or whose tables or deliveries are more than 2 seconds behind the database.
	Behind   State = "behind"
	Draining State = "draining"
	// Down is a node that is out of touch with the one that was asked, or did not answer it.
	Down State = "down"
)

// Load is the figures that add up over nodes. Rates are over the last 10 seconds.
type Load struct {
	Connections    int     `json:"connections"`
	Subscriptions  int     `json:"subscriptions"`
	Windows        int     `json:"windows"`
	ChildWindows   int     `json:"child_windows"`
	DeliveriesPerS float64 `json:"deliveries_per_s"`
	Cores          float64 `json:"cores"`
	MemoryBytes    int64   `json:"memory_bytes"`
	DBConnections  int     `json:"db_connections"`
	// UnconfirmedBytes is the log that the cluster has read and not yet let the database release.
	UnconfirmedBytes int64 `json:"unconfirmed_bytes"`
}

// Delay is the time from a commit until its steps were sent.
type Delay struct {
	P50MS float64 `json:"p50_ms"`
	P99MS float64 `json:"p99_ms"`
}

// Node is one node's figures. One that is Down has only its address, its state and its last position.
type Node struct {
	Address string `json:"address"`
	// URL is where clients connect, and Admin where operators do. One that is only on another machine's loopback is empty.
	URL      string      `json:"url,omitempty"`
	Admin    string      `json:"admin,omitempty"`
	State    State       `json:"state"`
	Role     member.Role `json:"role,omitempty"`
	Upstream string      `json:"upstream,omitempty"`
	// Refusal, Refused, Stalled and Unbacked are as in member.View, and Uncapped is Cluster.SlotUncapped.
	Refusal  string `json:"refusal,omitempty"`
	Refused  bool   `json:"refused,omitempty"`
	Stalled  bool   `json:"stalled,omitempty"`
	Unbacked bool   `json:"unbacked,omitempty"`
	Uncapped bool   `json:"uncapped,omitempty"`
	// Awaited and CopyInS are as in member.View.
	Awaited []string `json:"awaited,omitempty"`
	CopyInS float64  `json:"copy_in_s,omitempty"`
	// Undecided is why the node follows none of the hosts of --db, with the command that settles it.
	Undecided string `json:"undecided,omitempty"`
	// Waits is what holds up results on the database's side, each with its remedy.
	Waits []string `json:"waits,omitempty"`
	// DatabaseTrouble is as in member.View, and AuditTrouble why the audit log cannot be written.
	DatabaseTrouble string `json:"database_trouble,omitempty"`
	AuditTrouble    string `json:"audit_trouble,omitempty"`
	// Overloaded and Keyless are reasons to be Behind: late deliveries, and no key to verify any token with.
	Overloaded bool `json:"overloaded,omitempty"`
	Keyless    bool `json:"keyless,omitempty"`
	// Overdue counts the subscriptions whose first result is late, and LongestWaitS is by how much.
	Overdue      int     `json:"overdue,omitempty"`
	LongestWaitS float64 `json:"longest_wait_s,omitempty"`
	// OverdueQuery is the one that most of them have, without its literals.
	OverdueQuery string `json:"overdue_query,omitempty"`
	// These may be why: users who wait for a core, tables that are being copied, and windows that are near their limit.
	WaitingRunners int  `json:"waiting_runners,omitempty"`
	TablesCopying  int  `json:"tables_copying,omitempty"`
	WindowsFull    bool `json:"windows_full,omitempty"`
	// KeyOutages describes each key server that the node cannot fetch from.
	KeyOutages []string `json:"key_outages,omitempty"`
	// Notes is advice on what harms no result yet.
	Notes    []string     `json:"notes,omitempty"`
	Version  string       `json:"version,omitempty"`
	UptimeS  float64      `json:"uptime_s"`
	History  lsn.History  `json:"history"`
	Position lsn.Position `json:"position"`
	// LagMS is how far behind the database the node's results may be.
	LagMS       float64 `json:"lag_ms"`
	LogBytes    int64   `json:"log_bytes"`
	CommitsPerS float64 `json:"commits_per_s"`
	// DiskReadsPerS is how often a query or the log waits for rows from the disk, and DiskReadMS the mean of those waits.
	DiskReadsPerS float64 `json:"disk_reads_per_s"`
	DiskReadMS    float64 `json:"disk_read_ms"`
	Delay
	Load
}

// Table is one table as a node holds it.
type Table struct {
	Name  string `json:"name"`
	Rows  int64  `json:"rows"`
	Bytes int64  `json:"bytes"`
	// MemoryBytes includes its indexes.
	MemoryBytes int64 `json:"memory_bytes"`
	// Partial is set if some of its rows may be only on disk.
	Partial bool `json:"partial"`
}

// Largest keeps the tables that are worth listing.
func Largest(tables []Table) []Table {
	slices.SortStableFunc(tables, func(a, b Table) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return tables[:min(len(tables), listedTables)]
}

// Query is what all subscriptions to one query cost, over about the last minute.
type Query struct {
	// SQL has ? for each literal, and no comment.
	SQL            string  `json:"sql"`
	Subscriptions  int     `json:"subscriptions"`
	OpenCores      float64 `json:"open_cores"`
	CommitCores    float64 `json:"commit_cores"`
	OpensPerS      float64 `json:"opens_per_s"`
	DeliveriesPerS float64 `json:"deliveries_per_s"`
	RowsPerS       float64 `json:"rows_per_s"`
	Bytes          int64   `json:"bytes"`
}

// Cores is the query's whole cost.
func (q Query) Cores() float64 { return q.OpenCores + q.CommitCores }

// Point is one Period of a timeline.
type Point struct {
	// Delay is zero if no commit was delivered.
	Delay
	LagMS          float64 `json:"lag_ms"`
	DeliveriesPerS float64 `json:"deliveries_per_s"`
}

// Report is what a node tells the one that merges.
type Report struct {
	Node     Node    `json:"node"`
	Queries  []Query `json:"queries"`
	Timeline []Point `json:"timeline"`
	Tables   []Table `json:"tables,omitempty"`
}

// Cluster is the reports of all nodes, merged. As JSON it is the output of fanlight status --json.
type Cluster struct {
	// Asked is the node whose view of the others this is.
	Asked  string `json:"asked"`
	Reader string `json:"reader"`
	// Problems is empty if all is well.
	Problems    []string     `json:"problems"`
	Position    lsn.Position `json:"position"`
	CommitsPerS float64      `json:"commits_per_s"`
	// LagMS and Delay are the worst of the nodes that hold connections, or of all if none does.
	LagMS float64 `json:"lag_ms"`
	Delay
	Load
	Nodes []Node `json:"nodes"`
	// Tables are those of the node that was asked, the largest first.
	Tables []Table `json:"tables,omitempty"`
	// Queries are the costliest first.
	Queries []Query `json:"queries"`
	// Timeline has a point for each PeriodS, oldest first, with the worst delay and lag of any node.
	Timeline []Point `json:"timeline"`
	PeriodS  float64 `json:"period_s"`
}

// Merge puts reports together. The first is that of the node that was asked.
func Merge(reports []Report) *Cluster {
	c := &Cluster{Asked: reports[0].Node.Address, Tables: reports[0].Tables, Problems: []string{}, Timeline: []Point{}, PeriodS: Period.Seconds()}
	queries := map[string]Query{}
	for _, report := range reports {
		c.Nodes = append(c.Nodes, report.Node)
		c.add(report.Node.Load)
		c.addTimeline(report.Timeline)
		for _, q := range report.Queries {
			queries[q.SQL] = q.plus(queries[q.SQL])
		}
	}
	c.Queries = costliest(slices.AppendSeq([]Query{}, maps.Values(queries)), listedQueries)
	slices.SortFunc(c.Nodes, func(a, b Node) int {
		return cmp.Or(cmp.Compare(len(a.Address), len(b.Address)), cmp.Compare(a.Address, b.Address)) // node9 before node10
	})
	for _, n := range c.Nodes {
		if n.Role == member.RoleReader {
			c.Reader, c.Position, c.CommitsPerS = n.Address, n.Position, n.CommitsPerS
		}
		if n.Connections > 0 || c.Connections == 0 {
			c.LagMS, c.Delay = max(c.LagMS, n.LagMS), c.worst(n.Delay)
		}
	}
	c.diagnose()
	return c
}

func (l *Load) add(other Load) {
	l.Connections += other.Connections
	l.Subscriptions += other.Subscriptions
	l.Windows += other.Windows
	l.ChildWindows += other.ChildWindows
	l.DeliveriesPerS += other.DeliveriesPerS
	l.Cores += other.Cores
	l.MemoryBytes += other.MemoryBytes
	l.DBConnections += other.DBConnections
	l.UnconfirmedBytes += other.UnconfirmedBytes
}

func (d Delay) worst(other Delay) Delay {
	return Delay{max(d.P50MS, other.P50MS), max(d.P99MS, other.P99MS)}
}

func (q Query) plus(other Query) Query {
	q.Subscriptions += other.Subscriptions
	q.OpenCores += other.OpenCores
	q.CommitCores += other.CommitCores
	q.OpensPerS += other.OpensPerS
	q.DeliveriesPerS += other.DeliveriesPerS
	q.RowsPerS += other.RowsPerS
	q.Bytes += other.Bytes
	return q
}

// costliest keeps the n queries that take the most time, and any other that holds a large share of the memory.
func costliest(queries []Query, n int) []Query {
	slices.SortFunc(queries, func(a, b Query) int { return cmp.Or(cmp.Compare(b.Cores(), a.Cores()), cmp.Compare(a.SQL, b.SQL)) })
	const largeShare = 5
	var bytes int64
	for _, q := range queries {
		bytes += q.Bytes
	}
	n = min(n, len(queries))
	large := slices.DeleteFunc(queries[n:], func(q Query) bool { return q.Bytes <= bytes/largeShare })
	return queries[:n+len(large)]
}

// addTimeline lines up the ends, which needs no clocks to agree and is off by at most a Period.
func (c *Cluster) addTimeline(points []Point) {
	c.Timeline = slices.Insert(c.Timeline, 0, make([]Point, max(len(points)-len(c.Timeline), 0))...)
	for i, p := range points {
		sum := &c.Timeline[len(c.Timeline)-len(points)+i]
		sum.Delay, sum.LagMS, sum.DeliveriesPerS = sum.worst(p.Delay), max(sum.LagMS, p.LagMS), sum.DeliveriesPerS+p.DeliveriesPerS
	}
}
