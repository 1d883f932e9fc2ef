package bind

import (
	"cmp"
	_ "embed" // for conditions.txt
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	raiseException  sqlerr.Code = "P0001"
	noActiveHandler sqlerr.Code = "0Z002"
	// maxMessage bounds the characters of a message, which may quote a value of any size.
	maxMessage = 4096
)

// conditionNames has a line for each of PostgreSQL's names for an error, with its SQLSTATE.
//
//go:embed conditions.txt
var conditionNames string

var sqlState = regexp.MustCompile(`^[0-9A-Z]{5}$`)

// raising is a RAISE without the values of its parameters and options, which come in that order.
type raising struct {
	Condition string
	// Pieces is the message, cut at each parameter. It is nil if there is none.
	Pieces  []string
	Options []int
	// Withheld marks the values that the message does not show.
	Withheld []bool
	Fails    bool
}

// raise gives the expression that fails as a RAISE does, or nil if that only sends a notice.
func (in *interpreter) raise(st parse.Parts, rest []parse.Statement) expr {
	in.quoting = true
	defer func() { in.quoting = false }()
	if st.Message == nil && st.Condition == "" && len(st.Options) == 0 {
		if failure := in.caught(rest); failure != nil {
			again := func(args []value.Value) error {
				return sqlerr.Raise(cmp.Or(sqlerr.Code(args[0].Str()), noActiveHandler), args[1].Str())
			}
			return logical.RaiseWith("again", again, exprsOf(in.useAll(failure))...)
		}
		return logical.Raise(sqlerr.New(noActiveHandler, "RAISE without parameters cannot be used outside an exception handler"))
	}
	r := raising{Condition: st.Condition, Fails: st.Level >= parse.LevelError}
	refuseIf(in.settings.inert && r.Fails, "an error that OTHERS may not catch")
	if st.Message != nil {
		r.Pieces = pieces(st.Message.Text)
	}
	fragments := slices.Clip(st.Params)
	for _, wrapped := range st.Options {
		_, option := wrapped.Unwrap()
		r.Options, fragments = append(r.Options, option.Option), append(fragments, option.Expr)
	}
	var args []expr
	for _, fragment := range fragments {
		e := in.outputText(in.resolve(in.evaluate(fragment.Expr.Query)))
		// A policy runs on rows that its user may not see.
		sum := logical.Summarize(e)
		args, r.Withheld = append(args, e), append(r.Withheld, in.inPolicy && (len(sum.Reads) > 0 || sum.Subquery))
	}
	if !r.Fails && len(r.Options) == 0 {
		in.checks = append(in.checks, args...)
		return nil
	}
	raise := logical.RaiseWith(fmt.Sprintf("%#v", r), r.error, args...)
	if r.Fails {
		return raise
	}
	in.checks = append(in.checks, raise)
	return nil
}

// outputText is a value as its type prints it.
func (s *scope) outputText(o operand) expr {
	return logical.If(&plan.IsNull{Value: o.expr}, logical.Null, s.builtin("concat", o).expr)
}

// pieces cuts a message at each %, apart from the %% that stands for one.
func pieces(format string) []string {
	cut := strings.Split(strings.ReplaceAll(format, "%%", "\x00"), "%")
	return logical.Each(cut, func(piece string) string { return strings.ReplaceAll(piece, "\x00", "%") })
}

func (r raising) error(args []value.Value) error {
	shown := func(i int) string {
		switch {
		case r.Withheld[i]:
			return "<hidden>"
		case args[i].IsNull():
			return "<NULL>"
		default:
			return args[i].Str()
		}
	}
	var message strings.Builder
	for i, piece := range r.Pieces {
		if i > 0 {
			message.WriteString(shown(i - 1))
		}
		message.WriteString(piece)
	}
	condition, name, first := r.Condition, r.Condition, len(args)-len(r.Options)
	for i, option := range r.Options {
		switch v := args[first+i]; {
		case v.IsNull():
			return sqlerr.New(nullNotAllowed, "RAISE statement option cannot be null")
		case slices.Contains(r.Options[:i], option), option == parse.OptionErrCode && condition != "", option == parse.OptionMessage && r.Pieces != nil:
			return sqlerr.New(sqlerr.SyntaxError, "RAISE option already specified")
		case option == parse.OptionErrCode:
			if condition, name = v.Str(), shown(first+i); codeOf(condition) == "" {
				return sqlerr.New(sqlerr.UndefinedObject, "unrecognized exception condition %.*q", maxMessage, name)
			}
		case option == parse.OptionMessage:
			message.WriteString(shown(first + i))
		}
	}
	if !r.Fails {
		return nil
	}
	code := codeOf(condition)
	if code == "" || code == "00000" {
		code = raiseException
	}
	return sqlerr.Raise(code, fmt.Sprintf("%.*s", maxMessage, cmp.Or(message.String(), name, string(code))))
}

// codeOf gives the SQLSTATE that a condition is or names, or "".
func codeOf(condition string) sqlerr.Code {
	if sqlState.MatchString(condition) {
		return sqlerr.Code(condition)
	}
	for line := range strings.Lines(conditionNames) {
		if name, code, _ := strings.Cut(strings.TrimSpace(line), " "); name == condition {
			return sqlerr.Code(code)
		}
	}
	return ""
}
