package check

import (
	"fmt"
	"strings"
)

// excerptLength is how many characters of a query are shown, to recognise it by.
const excerptLength = 70

// Report is all verdicts. As JSON it is the output of fanlight check --json.
type Report struct {
	OK       bool            `json:"ok"`
	Queries  []QueryVerdict  `json:"queries"`
	Policies []PolicyVerdict `json:"policies"`
	// Settings fails no check by itself, since no query may read them.
	Settings OpenSettings `json:"settings"`

	refusedQueries, refusedPolicies int
}

// NewReport is OK if nothing was refused.
func NewReport(queries []QueryVerdict, policies []PolicyVerdict) *Report {
	r := &Report{Queries: append([]QueryVerdict{}, queries...), Policies: append([]PolicyVerdict{}, policies...)}
	for _, q := range queries {
		if q.Status == Refused {
			r.refusedQueries++
		}
	}
	for _, p := range policies {
		if p.Status == Refused {
			r.refusedPolicies++
		}
	}
	r.OK = r.refusedQueries+r.refusedPolicies == 0
	return r
}

// String is the report for people.
func (r *Report) String() string {
	var out strings.Builder
	for _, q := range r.Queries {
		q.write(&out, fmt.Sprintf("%s:%d: %s", q.Source, q.Line, excerpt(q.SQL)))
		if len(q.WholeTables) > 0 {
			fmt.Fprintf(&out, "%-10s reads all of %s\n", "", strings.Join(q.WholeTables, ", "))
		}
	}
	for _, p := range r.Policies {
		p.write(&out, fmt.Sprintf("policy %q on %s", p.Policy, p.Table))
	}
	out.WriteString(r.Settings.String())
	fmt.Fprintf(&out, "Queries refused: %d of %d. Policies refused: %d of %d.\n", r.refusedQueries, len(r.Queries), r.refusedPolicies, len(r.Policies))
	return out.String()
}

func (v Verdict) write(out *strings.Builder, subject string) {
	fmt.Fprintf(out, "%-10s %s\n", v.Status, subject)
	switch v.Status {
	case Refused:
		fmt.Fprintf(out, "%-10s %s (SQLSTATE %s)\n", "", v.Message, v.Code)
	case Unused:
		fmt.Fprintf(out, "%-10s %s\n", "", v.Message)
	}
}

func oneLine(sql string) string { return strings.Join(strings.Fields(sql), " ") }

func excerpt(sql string) string {
	text := []rune(oneLine(sql))
	if len(text) > excerptLength {
		text = append(text[:excerptLength-1], '…')
	}
	return string(text)
}
