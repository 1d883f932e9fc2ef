package engine

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

// A binding lets a node judge a refresh for rows that another node's plan gave, and that are stale here.
// It is the plan's digest. Unless the plan may read any claim, marksFollow and a mark for each claim that
// it reads come next. They serve where this node has another plan, or none.
const (
	digestBytes = delivery.MinBindingBytes
	marksFollow = "\x01"
	markBytes   = 4
)

// The binding of a stale result ends in a byte for the reason, since the node that resets it may never have had that doubt.
// That of ReasonSchema is left out. Release 0.3.0 ignores the byte, as it is neither marksFollow nor a whole mark.
var staleReasons = map[byte]delivery.Reason{'r': delivery.ReasonRoles, 's': delivery.ReasonSettings, 'c': delivery.ReasonCopy, 'e': delivery.ReasonExpired}

func withReason(binding delivery.Binding, reason delivery.Reason) delivery.Binding {
	for letter, r := range staleReasons {
		if r == reason && binding != "" {
			return binding + delivery.Binding(letter)
		}
	}
	return binding
}

// cutReason undoes withReason.
func cutReason(binding delivery.Binding) (delivery.Binding, delivery.Reason) {
	if last := len(binding) - 1; last == digestBytes || last > digestBytes && (last-digestBytes-len(marksFollow))%markBytes == 0 {
		if reason, found := staleReasons[binding[last]]; found {
			return binding[:last], reason
		}
	}
	return binding, delivery.ReasonSchema
}

// claimMarks is a set of hashes of claims' names. Two names with one mark can only end a stale result needlessly.
type claimMarks map[string]bool

func (marks claimMarks) add(name string) {
	hash := sha256.Sum256([]byte(strings.ToLower(strings.ToUpper(name))))
	marks[string(hash[:markBytes])] = true
}

func bindingOf(q *plan.Query) delivery.Binding {
	digest, marks := digestOf(q), claimMarks{}
	names, ok := planner.ClaimsRead(q)
	for _, name := range names {
		marks.add(name)
	}
	whole := digest + marksFollow + strings.Join(slices.Sorted(maps.Keys(marks)), "")
	if !ok || len(whole) > delivery.MaxBindingBytes {
		return delivery.Binding(digest)
	}
	return delivery.Binding(whole)
}

func sameDigest(a, b delivery.Binding) bool {
	return min(len(a), len(b)) >= digestBytes && a[:digestBytes] == b[:digestBytes]
}

// mayRead reports whether the rows of a binding may depend on one of some claims, which are unknown if nil.
func mayRead(binding delivery.Binding, claims claimMarks) bool {
	marks, listed := strings.CutPrefix(string(binding[min(len(binding), digestBytes):]), marksFollow)
	for ; len(marks) >= markBytes; marks = marks[markBytes:] {
		if claims[marks[:markBytes]] {
			return true
		}
	}
	return !listed || claims == nil
}

// changedClaims has those that differ between two tokens, or that only one has.
func changedClaims(a, b delivery.Identity) claimMarks {
	var before, after map[string]json.RawMessage
	if json.Unmarshal([]byte(a.AllClaims), &before) != nil || json.Unmarshal([]byte(b.AllClaims), &after) != nil {
		return nil
	}
	changed := claimMarks{}
	for _, claims := range []map[string]json.RawMessage{before, after} {
		for name := range claims {
			if !bytes.Equal(before[name], after[name]) {
				changed.add(name)
			}
		}
	}
	return changed
}

// digestOf is equal for plans that judge every refresh alike. A plan's rows depend on claims only through its
// arguments, in whatever order. Those that read claims only by way of other arguments add nothing.
func digestOf(q *plan.Query) string {
	args := map[string]plan.Expr{}
	for _, e := range slices.Concat(q.Args, q.Checks) {
		args[plan.Format(e, nil)] = e
	}
	var reads []string
	for text, e := range args {
		if len(text) > maxDissected || readsBeside(e, args) {
			reads = append(reads, text)
		}
	}
	slices.Sort(reads)
	hash := sha256.Sum256(fmt.Appendf(nil, "%v %q", q.ReadsTokenTimes, reads))
	return string(hash[:digestBytes])
}

// maxDissected bounds the text of an argument for readsBeside, which is quadratic.
const maxDissected = 1 << 10

// readsBeside reports whether e reads a setting other than within an operand that is among args.
func readsBeside(e plan.Expr, args map[string]plan.Expr) bool {
	_, reads := e.(*plan.Setting)
	plan.Rewrite(e, func(operand plan.Expr) plan.Expr {
		reads = reads || readsBeside(operand, args) && args[plan.Format(operand, nil)] == nil
		return operand
	})
	return reads
}
