package torture

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// A register is replaced after registerOperations operations, or once registerUnknowns have had no answer. The
	// checker's work can double with each unanswered one.
	registerOperations, registerUnknowns = 300, 5
	// checkTime is what the checker may take over one register before the run fails.
	checkTime = time.Minute
)

type verb string

const (
	get   verb = "GET"
	set   verb = "SET"
	setNX verb = "SETNX"
	swap  verb = "SET IFEQ"
	del   verb = "DEL"
	mset  verb = "MSET"
)

// request is an operation on one key of a register, or with mset on both.
// No value is ever written twice, and "" stands for none.
type request struct {
	verb       verb
	key        int
	value, old string
}

type outcome int

const (
	answered outcome = iota
	unknown          // it may take effect, now or at any later time
	refused          // it did not take effect
	gated            // it was refused for want of a level
)

type response struct {
	outcome outcome
	value   string // what get found
	changed bool   // what a write reported
}

// A register is two keys in one slot. Its operations are checked together.
type register struct {
	keys       [2]string
	operations []porcupine.Operation
	unknowns   int
	lastSeen   [2]string
	// refusals holds the values of the writes that were said not to take effect.
	refusals map[string]outcome
}

// model is what a register must behave like.
var model = porcupine.Model{
	Init: func() any { return [2]string{} },
	Step: func(state, input, output any) (bool, any) {
		values, q, a := state.([2]string), input.(request), output.(response)
		held := values[q.key]
		if q.verb == get {
			return a.value == held, values
		}
		changes := q.verb == set || q.verb == mset ||
			q.verb == setNX && held == "" || q.verb == swap && held == q.old || q.verb == del && held != ""
		if changes {
			values[q.key] = q.value
		}
		if q.verb == mset {
			values[1-q.key] = q.value
		}
		return a.outcome == unknown || a.changed == changes, values
	},
	DescribeOperation: func(input, output any) string {
		q, a := input.(request), output.(response)
		result := fmt.Sprint(a.changed)
		if a.outcome == unknown {
			result = "?"
		} else if q.verb == get {
			result = cmp.Or(a.value, "nil")
		}
		return fmt.Sprintf("%s %c %s %s → %s", q.verb, 'a'+q.key, q.old, q.value, result)
	},
	DescribeState: func(state any) string { return fmt.Sprintf("%q", state) },
}

// history is all that clients sent to registers, and what they got. It is safe for concurrent use.
type history struct {
	mu        sync.Mutex
	registers []*register
	current   map[string]*register // by hash tag
}

// pick returns the register that is in use under a hash tag, and the values last seen in it.
func (h *history) pick(tag string) (*register, [2]string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	reg := h.current[tag]
	if reg == nil || len(reg.operations) >= registerOperations || reg.unknowns >= registerUnknowns {
		name := fmt.Sprintf("{%s}register-%d", tag, len(h.registers))
		reg = &register{keys: [2]string{name + "a", name + "b"}, refusals: map[string]outcome{}}
		if h.current == nil {
			h.current = map[string]*register{}
		}
		h.registers, h.current[tag] = append(h.registers, reg), reg
	}
	return reg, reg.lastSeen
}

func (h *history) add(reg *register, client int, q request, a response, sent, returned time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case a.outcome == answered && q.verb == get:
		reg.lastSeen[q.key] = a.value
	case q.verb == get:
		return
	case a.outcome == unknown:
		reg.unknowns++
		returned = math.MaxInt64
	case a.outcome != answered:
		reg.refusals[q.value] = a.outcome
		return
	}
	reg.operations = append(reg.operations,
		porcupine.Operation{ClientId: client, Input: q, Output: a, Call: int64(sent), Return: int64(returned)})
}

// check checks that every register's history is linearizable. It returns a function that draws the first register that
// failed, or else the last one used, with the run's events beside it.
func (h *history) check(r *record) (draw func(path string) error) {
	var shown *register
	for _, reg := range h.registers {
		if !reg.check(r, checkTime) {
			shown = reg
			break
		}
	}
	return func(path string) error {
		if shown == nil && len(h.registers) > 0 {
			shown = h.registers[len(h.registers)-1]
		}
		return cmp.Or(shown, &register{}).draw(path, r.events())
	}
}

func (reg *register) check(r *record, limit time.Duration) bool {
	for _, op := range reg.operations {
		value := op.Output.(response).value
		if why, found := reg.refusals[value]; found && value != "" {
			promise := map[outcome]Promise{refused: Linearizable, gated: Gated}[why]
			r.fail(promise, "%s showed %s, whose write was refused", reg.keys[op.Input.(request).key], value)
			return false
		}
	}
	result := porcupine.CheckOperationsTimeout(model, reg.operations, limit)
	r.checked(Linearizable, len(reg.operations))
	switch result {
	case porcupine.Illegal:
		r.fail(Linearizable, "no order of the %d operations on %q explains their answers", len(reg.operations), reg.keys)
	case porcupine.Unknown:
		r.fail(Unchecked, "the checker gave up on the %d operations on %q after %v", len(reg.operations), reg.keys, limit)
	}
	return result == porcupine.Ok
}

func (reg *register) draw(path string, story []event) error {
	_, info := porcupine.CheckOperationsVerbose(model, reg.operations, checkTime)
	if len(reg.operations) > 0 {
		first := time.Duration(reg.operations[0].Call)
		from, _ := slices.BinarySearchFunc(story, first, func(e event, at time.Duration) int { return cmp.Compare(e.at, at) })
		const before, after = 4, 12
		for _, e := range story[max(0, from-before):min(len(story), from+after)] {
			info.AddAnnotations([]porcupine.Annotation{{Tag: "story", Start: int64(e.at), Description: e.text}})
		}
	}
	return porcupine.VisualizePath(model, info, path)
}
