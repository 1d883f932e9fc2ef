package features

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"
)

// Report is a run's figures.
type Report struct {
	Rows     int           `json:"rows"`
	Features []Timing      `json:"features"`
	Events   []EventTiming `json:"events"`
}

// Timing is the figures of one kind of query or policy.
type Timing struct {
	Name      string  `json:"name"`
	Users     int     `json:"users"`
	ColdMS    float64 `json:"cold_ms"`
	FirstMS   float64 `json:"first_ms"`
	UpdateMS  float64 `json:"update_ms"`
	BulkMS    float64 `json:"bulk_ms"`
	ResumeMS  float64 `json:"resume_ms"`
	PrimaryMS float64 `json:"primary_ms"`
	Resets    int     `json:"resets"`
	// Refused is the error with which a node ended the query, if one did.
	Refused string `json:"refused,omitempty"`
}

// EventTiming is how long something took.
type EventTiming struct {
	Name string  `json:"name"`
	MS   float64 `json:"ms"`
}

func (r *Report) add(name string, took time.Duration) {
	r.Events = append(r.Events, EventTiming{Name: name, MS: milliseconds(took)})
}

// Print writes the report for people.
func (r *Report) Print(to io.Writer) error {
	w := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "ms at %d rows\tusers\tcold\tfirst\tupdate\tbulk\tresume\tprimary\t\n", r.Rows)
	for _, t := range r.Features {
		note := t.Refused
		if t.Resets > 0 {
			note += fmt.Sprintf(" %d resets", t.Resets)
		}
		fmt.Fprintf(w, "%s\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%s\n", t.Name, t.Users, t.ColdMS, t.FirstMS, t.UpdateMS, t.BulkMS, t.ResumeMS, t.PrimaryMS, note)
	}
	fmt.Fprintln(w)
	for _, e := range r.Events {
		fmt.Fprintf(w, "%s\t%.1f\n", e.Name, e.MS)
	}
	return w.Flush()
}
