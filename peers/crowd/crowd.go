// Package crowd holds a system's clients in processes of their own, so that they and the writer do
// not disturb each other's timing.
//
// A process reads an Assignment as one line of JSON, writes a Notice a line, and exits when its
// input ends. zero/crowd.ts is such a process too.
package crowd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
)

// Assignment is one process's share of the users.
type Assignment struct {
	Users []User `json:"users"`
}

// User is one connection.
type User struct {
	URL           string         `json:"url"`
	Token         string         `json:"token"`
	Sub           string         `json:"sub"`
	Subscriptions []Subscription `json:"subscriptions"`
}

// Subscription is a live query.
type Subscription struct {
	Name   string   `json:"name"`
	SQL    string   `json:"sql"`
	Params []string `json:"params"`
	// Watch, unless it is zero, is the number under which each of its results is reported.
	Watch int `json:"watch"`
}

// Notice is a result of a watched subscription, or one of the two other things that a process says.
type Notice struct {
	// Ready says that every subscription has its first result.
	Ready bool `json:"ready,omitempty"`
	// Trouble is a lost connection, or a subscription that failed.
	Trouble string `json:"trouble,omitempty"`

	Watch int `json:"watch,omitempty"`
	// Micros is when the client had applied the result, in Unix microseconds.
	Micros int64 `json:"micros,omitempty"`
	// CommitMicros is the time of the commit that made the result. Only Fanlight tells it.
	CommitMicros int64 `json:"commit_micros,omitempty"`
	// Rows is an array of arrays of cells.
	Rows json.RawMessage `json:"rows,omitempty"`
}

// Process is a running crowd.
type Process struct {
	command *exec.Cmd
	ready   chan struct{}
	ended   chan struct{}
}

// Start runs a command with an assignment. It passes on each notice but Ready, from one goroutine.
// An end before Stop is trouble.
func Start(command []string, assignment Assignment, notice func(*Notice)) (*Process, error) {
	p := &Process{command: exec.Command(command[0], command[1:]...), ready: make(chan struct{}), ended: make(chan struct{})}
	input, inputErr := p.command.StdinPipe()
	output, outputErr := p.command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	p.command.Stderr = os.Stderr
	if err := p.command.Start(); err != nil {
		return nil, err
	}
	go func() {
		defer close(p.ended)
		err := json.NewEncoder(input).Encode(assignment)
		for decoder := json.NewDecoder(output); err == nil; {
			var n Notice
			err = decoder.Decode(&n)
			if n.Ready {
				close(p.ready)
			} else if err == nil {
				notice(&n)
			}
		}
		notice(&Notice{Trouble: fmt.Sprint("a crowd's process ended: ", err)})
	}()
	return p, nil
}

// PID is the process's id.
func (p *Process) PID() int { return p.command.Process.Pid }

// WaitReady waits until every subscription has its first result.
func (p *Process) WaitReady(ctx context.Context) error {
	select {
	case <-p.ready:
		return nil
	case <-p.ended:
		return errors.New("a crowd's process ended before its users had signed in")
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Stop ends the process.
func (p *Process) Stop() {
	_ = p.command.Process.Kill() // It fails only if the process has ended already.
	<-p.ended
	_ = p.command.Wait()
}
