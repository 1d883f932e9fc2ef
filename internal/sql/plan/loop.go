package plan

import (
	"errors"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// MaxRounds bounds each Loop, also one in a policy, whose time counts towards no limit of the user's.
const MaxRounds = 100_000

// Loop makes a Let a loop of PL/pgSQL. The Let's Value is the first state, its Body gives the next from
// the last, and the final one is its result. A state is a record that starts with the slots below.
type Loop struct {
	// Over gives an item for each round. If it is nil, there is no last one.
	Over *builtin.SetFunc
}

// The slots of a Loop's state.
const (
	// ItemSlot has the arguments of Over in the first state, and the round's item in the one that Body reads.
	ItemSlot = iota
	// ExitSlot is 0 to go on. Any other number ends the loop.
	ExitSlot
	// OutputSlot is a list of what a round puts out. In the result it is that of all rounds.
	OutputSlot
	// FirstVariableSlot is where the variables start.
	FirstVariableSlot
)

var errExit = errors.New("the loop has ended")

func (l *Loop) run(env *Env, first value.Value, body Expr) (value.Value, error) {
	defer env.Meter.release(env.Meter.mark())
	state, rounds, outputBytes := first.Elements(), 0, 0
	var output []value.Value
	round := func(item []value.Value) error {
		if rounds++; rounds > MaxRounds {
			return sqlerr.New(sqlerr.ProgramLimitExceeded, "a PL/pgSQL loop goes on for more than the limit of %d rounds", MaxRounds)
		}
		state[ItemSlot], state[OutputSlot] = item[0], value.Null
		next, err := env.with(value.Record(nil, state), body)
		if err != nil {
			return err
		}
		state = next.Elements()
		for row := range state[OutputSlot].All() {
			output, outputBytes = append(output, row.Clone()), outputBytes+row.Size()
		}
		if outputBytes > value.MaxBytes {
			return value.ErrTooLarge
		}
		if err := env.Meter.hold(state[OutputSlot].Size() + workPerCall); err != nil || state[ExitSlot].Int() == 0 {
			return err
		}
		return errExit
	}
	var err error
	if l.Over != nil {
		err = l.Over.Eval(state[ItemSlot].Elements(), round)
	}
	for none := []value.Value{value.Null}; l.Over == nil && err == nil; {
		err = round(none)
	}
	if err != nil && !errors.Is(err, errExit) {
		return value.Null, err
	}
	state[ItemSlot], state[OutputSlot] = value.Null, value.Array(output)
	return value.Record(nil, state), nil
}

func (l *Loop) String() string {
	if l.Over == nil {
		return "loop"
	}
	return "loop over " + l.Over.Name
}
