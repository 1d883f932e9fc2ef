package workload

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// script is a pgbench script. Every \set has a variable of its own, even if it reuses a name, so
// all of them can run before the first statement is sent.
type script struct {
	sizes      []number // the first variables
	sets       []set    // each computes the next variable
	statements []statement
}

type set struct {
	line  int
	value expr
}

// statement is SQL with a gap for each use of a variable.
type statement struct {
	text []string // one more than uses
	uses []int
}

var setCommand = regexp.MustCompile(`(?s)^set\s+([\pL_][\pL\d_]*)\s(.*)`)

func parseScript(text string, sizes map[string]number) (*script, error) {
	s, slots := &script{}, map[string]int{}
	for name, v := range sizes {
		slots[name] = len(s.sizes)
		s.sizes = append(s.sizes, v)
	}
	// Whether a name is defined depends on the line, so brackets are judged by the whole script.
	defined := func(name string) bool {
		_, ok := sizes[name]
		return ok || slices.Contains(setNames(text), name)
	}
	var open *statement
	for _, p := range scan(text, defined) {
		var err error
		switch {
		case p.kind == pieceCommand:
			open, err = nil, s.addSet(p, slots)
		case p.kind == pieceSemicolon:
			open = nil
		case open != nil:
			err = open.add(p, slots)
		case p.kind != pieceBlank:
			s.statements = append(s.statements, statement{text: []string{""}})
			open = &s.statements[len(s.statements)-1]
			err = open.add(p, slots)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", p.line, err)
		}
	}
	if len(s.statements) == 0 {
		return nil, errors.New("the script has no SQL statement")
	}
	_, err := s.draw(rand.New(rand.NewPCG(0, 0)), nil)
	return s, err
}

func setNames(text string) (names []string) {
	for _, p := range scan(text, func(string) bool { return false }) {
		if m := setCommand.FindStringSubmatch(p.text); p.kind == pieceCommand && m != nil {
			names = append(names, m[1])
		}
	}
	return names
}

func (s *script) addSet(command piece, slots map[string]int) error {
	m := setCommand.FindStringSubmatch(command.text)
	if m == nil {
		return fmt.Errorf(`\%s is not part of the workload format, which has only \set NAME EXPRESSION`, command.text)
	}
	text, _, _ := strings.Cut(m[2], "--")
	value, err := parseExpr(strings.ReplaceAll(text, `\`, " "), slots)
	if err != nil {
		return err
	}
	slots[m[1]] = len(s.sizes) + len(s.sets)
	s.sets = append(s.sets, set{line: command.line, value: value})
	return nil
}

func (s *statement) add(p piece, slots map[string]int) error {
	if p.kind != pieceVariable {
		s.text[len(s.uses)] += p.text
		return nil
	}
	slot, ok := slots[p.text]
	if !ok {
		return fmt.Errorf("the variable :%s is not defined", p.text)
	}
	s.text, s.uses = append(s.text, ""), append(s.uses, slot)
	return nil
}

// draw computes the variables of one run, reusing the memory of the last run's.
func (s *script) draw(r *rand.Rand, variables []number) ([]number, error) {
	variables = append(variables[:0], s.sizes...)
	for _, set := range s.sets {
		v, err := set.value(r, variables)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", set.line, err)
		}
		variables = append(variables, v)
	}
	return variables, nil
}

// withParameters is the statement as pgbench prepares it: each use of a variable is a parameter
// of its own, whose type the database infers.
func (s *statement) withParameters() string {
	return s.fill(func(dst []byte, use int) []byte { return strconv.AppendInt(append(dst, '$'), int64(use+1), 10) })
}

// withValues is the statement as pgbench's simple mode sends it.
func (s *statement) withValues(variables []number) string {
	return s.fill(func(dst []byte, use int) []byte { return variables[s.uses[use]].appendText(dst) })
}

func (s *statement) fill(gap func(dst []byte, use int) []byte) string {
	sql := []byte(s.text[0])
	for use := range s.uses {
		sql = append(gap(sql, use), s.text[use+1]...)
	}
	return string(sql)
}
