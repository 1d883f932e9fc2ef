package status

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// User is where the tokens with some claim are connected. As JSON it is the output of fanlight inspect --json.
type User struct {
	Connections []Connection `json:"connections"`
	// More counts the connections that are left out.
	More int `json:"more,omitempty"`
	// Unasked lists the nodes that did not answer.
	Unasked []string `json:"unasked,omitempty"`
	// Revoked is set if the claim is, for some tokens.
	Revoked bool `json:"revoked,omitempty"`
}

// Connection is one client. Unlike the rest of this package, it names a user.
type Connection struct {
	Node string `json:"node"`
	// ID is its name in the audit log and in spans, if there are any.
	ID     string    `json:"id,omitempty"`
	Remote string    `json:"remote"`
	Iss    string    `json:"iss,omitempty"`
	Sub    string    `json:"sub,omitempty"`
	Role   string    `json:"role"`
	Since  time.Time `json:"since"`
	// Expires is when its token does.
	Expires time.Time `json:"expires,omitzero"`
	// Position is the last that it was sent, and Reached the time of that commit.
	Position lsn.Position `json:"position"`
	Reached  time.Time    `json:"reached,omitzero"`
	// BacklogBytes is the output that its socket has not taken.
	BacklogBytes int `json:"backlog_bytes"`
	// Busy is set if the user's work was queued or under way, so that only the subscriptions which wait are described.
	Busy          bool           `json:"busy,omitempty"`
	Subscriptions []Subscription `json:"subscriptions"`
}

// Subscription is one live query, or one that waits.
type Subscription struct {
	ID uint32 `json:"id"`
	// SQL has ? for each literal.
	SQL string `json:"sql"`
	// WaitsFor is empty for a live result. WaitedMS is set until the first.
	WaitsFor string  `json:"waits_for,omitempty"`
	WaitedMS float64 `json:"waited_ms,omitempty"`
	// FirstResultMS is how long that took, and OpenMS the part of it that was computing. Both are zero if unknown.
	FirstResultMS float64 `json:"first_result_ms"`
	OpenMS        float64 `json:"open_ms"`
	Rows          int     `json:"rows"`
	Bytes         int     `json:"bytes"`
	Child         bool    `json:"child,omitempty"`
	// CommitMSPerS is the mean over the node's subscriptions to this query.
	CommitMSPerS float64 `json:"commit_ms_per_s"`
}

// String is the description for people.
func (u *User) String() string {
	var out strings.Builder
	if len(u.Connections) == 0 {
		out.WriteString("No node has such a connection.\n")
	}
	if u.Revoked {
		out.WriteString("Tokens with this claim are revoked: see fanlight revoke --list.\n")
	}
	if u.Unasked != nil {
		fmt.Fprintf(&out, "No answer from %s.\n", strings.Join(u.Unasked, ", "))
	}
	for i := range u.Connections {
		if out.Len() > 0 {
			out.WriteString("\n")
		}
		u.Connections[i].write(&out)
	}
	if u.More > 0 {
		fmt.Fprintf(&out, "\n%d more connections are left out.\n", u.More)
	}
	return out.String()
}

func (c *Connection) write(out *strings.Builder) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintf(table, "Connection\t%s\n", strings.TrimSpace(fmt.Sprintf("%s from %s to %s, since %s", c.ID, c.Remote, c.Node, c.Since.Format(time.RFC3339))))
	fmt.Fprintf(table, "Token\tsub %q, role %s", c.Sub, c.Role)
	if c.Iss != "" {
		fmt.Fprintf(table, ", from %q", c.Iss)
	}
	if !c.Expires.IsZero() {
		fmt.Fprintf(table, ", until %s", c.Expires.Format(time.RFC3339))
	}
	fmt.Fprintf(table, "\nSent\tup to %s", c.Position)
	if !c.Reached.IsZero() {
		fmt.Fprintf(table, ", which committed at %s", c.Reached.Format(time.RFC3339))
	}
	fmt.Fprintf(table, ", with %s waiting for the client\n", size(int64(c.BacklogBytes)))
	if c.Busy {
		fmt.Fprintln(table, "Busy\tThe user's work is queued or under way, so only the queries that wait are named.")
	}
	if len(c.Subscriptions) > 0 {
		fmt.Fprintln(table, "\nID\tROWS\tMEMORY\tFIRST RESULT\tCOMPUTING\tCPU MS/S\tQUERY")
	}
	for _, s := range c.Subscriptions {
		fmt.Fprintf(table, "%d\t%d\t%s\t%s\t%s\t%.2f\t%s\n", s.ID, s.Rows, size(int64(s.Bytes)), span(s.FirstResultMS), span(s.OpenMS), s.CommitMSPerS, cmp.Or(shorten(s.SQL), "-"))
	}
	for _, s := range c.Subscriptions {
		if s.WaitedMS > 0 {
			fmt.Fprintf(table, "Query %d has waited %s for %s.\n", s.ID, span(s.WaitedMS), s.WaitsFor)
		} else if s.WaitsFor != "" {
			fmt.Fprintf(table, "Query %d is stale, and waits for %s.\n", s.ID, s.WaitsFor)
		}
	}
}
