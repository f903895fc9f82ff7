// Package witness is a history checker. It records what clients of the Redis service send and get back, and checks that
// record against the promises in the README.
//
// It was written from the documents alone, and imports nothing of Afloat's, so that it shares no mistake with what it
// checks. It injects no faults: whoever has the machines does that, with host.sh and operate.sh beside this file.
//
// It assumes that one process records, so that all times come from one clock, and that no group changes its members
// meanwhile.
package witness

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// An Attempt is one command on one connection, and what came of it.
type Attempt struct {
	Group  int    `json:"g"`
	Host   string `json:"h"`
	Object string `json:"o"` // a key, or the two keys that MSET always writes together
	Op     string `json:"op"`
	Value  string `json:"v,omitempty"`
	Old    string `json:"old,omitempty"`
	ID     string `json:"id,omitempty"` // the request id, if it has one
	Replay bool   `json:"replay,omitempty"`
	Final  bool   `json:"final,omitempty"` // part of the read-back
	Stream string `json:"s,omitempty"`     // empty for the ordinary clients
	Call   int64  `json:"t0"`              // Unix nanoseconds
	Return int64  `json:"t1"`
	Reply  string `json:"r,omitempty"`    // empty for nil
	Error  string `json:"e,omitempty"`    // the first word of an error reply, or notSent or noReply
	Busy   bool   `json:"busy,omitempty"` // the error was a TRYAGAIN that named overload as its cause
}

const (
	opGet  = "get"
	opSet  = "set"
	opNX   = "nx"
	opCAS  = "cas"
	opDel  = "del"
	opAdd  = "add"
	opMSet = "mset"

	streamLarge = "large"
	streamPiped = "pipelined"
	streamFlood = "flood"

	notSent = "not-sent"
	noReply = "no-reply"

	diskFull = "DISKFULL"
)

// refused reports whether the service said that this attempt took no effect.
func (a *Attempt) refused() bool {
	switch a.Error {
	case notSent, "MOVED", "TRYAGAIN", "CLUSTERDOWN", "FEATURE", "TOOOLD", diskFull:
		return true
	case "ERR": // for what follows a failure in a pipeline
		return a.Stream == streamPiped
	}
	return false
}

// documented reports whether a well-formed command may end this way.
func (a *Attempt) documented() bool {
	return a.refused() || a.Error == "" || a.Error == noReply || a.Error == "UNKNOWN" || a.Error == "RESULTLOST"
}

// orderly reports whether a command may end this way when overload is the only trouble.
func (a *Attempt) orderly() bool {
	return a.Busy || slices.Contains([]string{"", "MOVED", "FEATURE"}, a.Error) || a.Error == "ERR" && a.refused()
}

// A Mark is a timestamped line that the operator wrote on the recorder's machine, to say which faults follow or what
// has happened.
type Mark struct {
	At   int64 // Unix nanoseconds
	Kind string
	Text string
}

const (
	markOne      = "one"      // from here, faults hit one replica of a group at a time
	markMany     = "many"     // from here, they may hit any number
	markOverload = "overload" // from here, there is no fault, but more load than the fleet can take
	markFeatures = "features" // before this, some voter of each group cannot have agreed to level 2
	markFailed   = "failed"   // something that the operator was promised did not happen
)

// ReadHistory reads what Record wrote.
func ReadHistory(r io.Reader) ([]Attempt, error) {
	var history []Attempt
	for dec := json.NewDecoder(r); ; {
		var a Attempt
		if err := dec.Decode(&a); errors.Is(err, io.EOF) {
			return history, nil
		} else if err != nil {
			return nil, fmt.Errorf("attempt %d of the history: %w", len(history)+1, err)
		}
		history = append(history, a)
	}
}

// ReadMarks reads lines of a time, a kind and any text.
func ReadMarks(r io.Reader) ([]Mark, error) {
	var marks []Mark
	lines := bufio.NewScanner(r)
	for lines.Scan() {
		var m Mark
		if _, err := fmt.Sscan(lines.Text(), &m.At, &m.Kind); err != nil {
			return nil, fmt.Errorf("mark %q: %w", lines.Text(), err)
		}
		m.Text = strings.Join(strings.Fields(lines.Text())[2:], " ")
		marks = append(marks, m)
	}
	return marks, lines.Err()
}
