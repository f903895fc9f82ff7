package state

import (
	"iter"
	"slices"

	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/route"
)

// packResultBytes limits the results of the commands that share one entry. Once they reach this size, the remaining
// commands are refused with [ErrPutOff]. Every build must use the same value, or replicas would diverge.
const packResultBytes = 256 << 10

// Pack combines the entries of several commands into one entry, which runs them in order. An empty element is skipped.
// [AnswersIn] reads the result.
func Pack(m route.Map, commands [][]byte) []byte {
	bytes := 0
	for _, command := range commands {
		bytes += 3 + len(command)
	}
	b := slices.Grow(opPack.begin(m), bytes)
	for _, command := range commands {
		b = field.AppendBytes(b, command)
	}
	return b
}

// AnswersIn splits the result of a [Pack] entry. For each command it returns the result that an entry of its own would
// have had.
func AnswersIn(result []byte, commands int) ([][]byte, error) {
	outcome, err := Outcome(result, nil)
	if err != nil {
		return nil, err
	}
	r, answers := field.NewReader(outcome), make([][]byte, commands)
	for i := range answers {
		answers[i] = r.Bytes()
	}
	return answers, r.End()
}

// CommandsIn yields the application's commands in an entry.
func CommandsIn(entry []byte) iter.Seq[Call] {
	return func(yield func(Call) bool) {
		r := field.NewReader(entry)
		o, _ := readOp(&r)
		if o == opCommand {
			if call := readCall(&r); r.Err() == nil {
				yield(call)
			}
		}
		for o == opPack && r.Len() > 0 {
			if call, ok := readPacked(&r); ok && !yield(call) {
				return
			}
		}
	}
}

func readPacked(pack *field.Reader) (_ Call, ok bool) {
	r := field.NewReader(pack.Bytes())
	o, _ := readOp(&r)
	call := readCall(&r)
	return call, o == opCommand && r.Err() == nil
}

// packed is one of the commands that [Pack] has combined into one entry.
type packed struct {
	Call
	ok bool
}

func (m *Machine) pack(r *field.Reader) ([]byte, error) {
	result := append(make([]byte, 0, r.Len()/2), byte(done))
	for r.Len() > 0 {
		var room [32]packed
		commands := room[:0]
		for r.Len() > 0 && len(commands) < len(room) {
			call, ok := readPacked(r)
			m.expectCommand(&call)
			commands = append(commands, packed{call, ok})
		}
		m.prefetch()
		for i := range commands {
			var answer []byte
			var err error
			if !commands[i].ok {
				answer = malformed.result()
			} else if len(result) >= packResultBytes {
				answer = putOff.result()
			} else if answer, err = m.command(&commands[i].Call); err != nil {
				return nil, err
			}
			result = field.AppendBytes(result, answer)
		}
	}
	return result, nil
}
