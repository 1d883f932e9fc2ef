package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/lab/sqltest"
)

// trialQuery is a subscription, with what it got and what it was to get.
type trialQuery struct {
	watcher
	generated sqlgen.Query
	// history and answers begin with the result of the last comparison. The watcher's mutex guards history.
	history []delivery
	answers []rightAnswer
	ended   bool
}

// delivery is a result or an error that a client got.
type delivery struct {
	sqltest.Answer
	text string
	// reset is the reason, if it came as a reset and not as a first result.
	reset string
}

func (d delivery) String() string { return strings.TrimSpace(d.text + " " + d.Message + d.reset) }

// rightAnswer is PostgreSQL's answer after one step.
type rightAnswer struct {
	text, message string
	// codes are other errors that would be right.
	codes     []string
	mayRefuse bool
}

func (a rightAnswer) String() string { return a.text + " " + a.message }

func (a rightAnswer) accepts(d delivery) bool {
	return d.text == a.text || slices.Contains(a.codes, d.Code) || d.Refused() && a.mayRefuse
}

func texts[T fmt.Stringer](items []T) (lines []string) {
	for _, item := range items {
		lines = append(lines, item.String())
	}
	return lines
}

func recordHistory(e *client.Event) {
	for _, change := range e.Changes {
		var d delivery
		switch change.Kind {
		case client.ChangeEnd:
			d.Code, d.Message = change.Err.Code, change.Err.Message
		case client.ChangeUpdate, client.ChangeReset:
			d.Answer = answerOf(change)
		default:
			continue
		}
		if change.Kind == client.ChangeReset && change.Reason != "initial" {
			d.reset = change.Reason
		}
		q := change.Subscription.Query().Tag.(*trialQuery)
		d.text = d.Text(q.generated.Ordered)
		q.mutex.Lock()
		q.history = append(q.history, d)
		q.mutex.Unlock()
	}
}

func answerOf(change client.Change) (a sqltest.Answer) {
	for _, c := range change.Columns {
		a.Columns = append(a.Columns, c.Name+" "+c.Type)
	}
	for _, cells := range change.Rows {
		row := make([]*string, len(cells))
		for i, cell := range cells {
			if !cell.Null {
				row[i] = &cell.Text
			}
		}
		a.Rows = append(a.Rows, row)
	}
	return a
}

// take gives the history up to a position, and starts the next with its last result.
func (q *trialQuery) take(t *testing.T, at client.Position) []delivery {
	ctx := bounded(t)
	result, err := q.reach(ctx, at)
	want := sqltest.Answer{}
	if failure, ok := errors.AsType[*client.Error](err); ok {
		want.Code = failure.Code
	} else {
		want = answerOf(client.Change{Columns: result.Columns, Rows: result.Rows})
		if err != nil {
			t.Fatalf("%s: %v", q.query.SQL, err)
		}
	}
	// A result can be read a moment before it is announced.
	for text := want.Text(q.generated.Ordered); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		q.mutex.Lock()
		got := q.history
		announced := len(got) > 0 && got[len(got)-1].text == text
		if announced {
			q.history = []delivery{{text: text}}
		}
		if q.mutex.Unlock(); announced {
			return got
		}
	}
	t.Fatalf("%s: the client holds a result that it never announced: %v", q.query.SQL, want)
	return nil
}

// follows reports whether a subscription went through exactly the answers, until an error if it got
// one. Equal neighbours count as one, since a result without ORDER BY may change its order alone.
// Only after a migration may there be a reset, and it or an error may then skip answers.
func follows(got []delivery, answers []rightAnswer, migrated bool) bool {
	if !answers[0].accepts(got[0]) {
		return false
	}
	if got[0].Code != "" {
		return true
	}
	if len(got) == 1 {
		return !slices.ContainsFunc(answers, func(a rightAnswer) bool { return a.text != got[0].text })
	}
	next := got[1]
	if next.reset != "" && !migrated {
		return false
	}
	for i, a := range answers {
		if follows(got[1:], answers[i:], migrated) {
			return true
		}
		if a.text != got[0].text && (!migrated || next.reset == "" && next.Code == "") {
			break
		}
	}
	return false
}

func TestHistoryMustFollowTheAnswers(t *testing.T) {
	for _, test := range []struct {
		got, answers     string
		migrated, follow bool
	}{
		{"a b c", "a a b c c", false, true},
		{"a a b", "a b", false, true},
		{"a c", "a b c", false, false},
		{"a b", "a b c", false, false},
		{"a x b", "a b", false, false},
		{"a b a", "a", false, false},
		{"a reset-b", "a b", false, false},
		{"a c", "a b c", true, false},
		{"a reset-c", "a b c", true, true},
		{"a reset-b", "a b c", true, false},
		{"a reset-x", "a b", true, false},
		{"a 22012", "a 22012 b", false, true},
		{"a b", "a 22012 b", false, false},
		{"a 22012", "a b 22012", false, false},
		{"a 0A000", "a b", true, false},
	} {
		var got []delivery
		for word := range strings.FieldsSeq(test.got) {
			d := delivery{text: strings.TrimPrefix(word, "reset-")}
			if d.text != word {
				d.reset = "schema"
			} else if len(word) > 1 {
				d.Code = word
			}
			got = append(got, d)
		}
		var answers []rightAnswer
		for word := range strings.FieldsSeq(test.answers) {
			answers = append(answers, rightAnswer{text: word})
		}
		if follows(got, answers, test.migrated) != test.follow {
			t.Errorf("wrong verdict on %+v", test)
		}
	}
}
