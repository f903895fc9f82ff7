package witness

import (
	"fmt"
	"math"
	"strconv"

	"github.com/anishathalye/porcupine"
)

// apply is the whole specification of one key. The empty state is an absent key.
func apply(state string, a *Attempt) (next, reply string) {
	switch a.Op {
	case opGet:
		return state, state
	case opAdd:
		sum := strconv.FormatInt(number(state)+number(a.Value), 10)
		return sum, sum
	case opDel:
		if state == "" {
			return "", "0"
		}
		return "", "1"
	case opNX, opCAS:
		if state != a.Old {
			return state, ""
		}
	}
	return a.Value, "OK"
}

// model is Porcupine's model of one object, and takes an *Attempt as input. The two keys of a pair are one object, so
// an MSET that wrote only one of them is as wrong as a stale read.
var model = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		a, _ := input.(*Attempt)
		before, _ := state.(string)
		next, reply := apply(before, a)
		return a.Error != "" || a.Reply == reply, next
	},
	DescribeOperation: func(input, _ any) string {
		a, _ := input.(*Attempt)
		return fmt.Sprintf("%s %s %s at %s: %s%s", a.Op, a.Value, a.Old, a.Host, a.Reply, a.Error)
	},
}

// operations turns one object's attempts into the operations that Porcupine checks.
//
// A refused attempt is left out, so the check fails if it had any effect. An attempt with no answer may take effect at
// any later time. All attempts with one id are one operation, from the first that was not refused to the earliest
// answer, so the check also fails if it took effect twice. differ is an id that got two different answers, or "".
func operations(attempts []*Attempt) (ops []porcupine.Operation, differ string) {
	byID := map[string]int{}
	for _, a := range attempts {
		if a.refused() || a.Op == opGet && a.Error != "" {
			continue
		}
		op := porcupine.Operation{Input: a, Call: a.Call, Return: a.Return}
		if a.Error != "" && a.Error != "RESULTLOST" {
			op.Return = math.MaxInt64
		}
		i, again := byID[a.ID]
		if !again {
			if a.ID != "" {
				byID[a.ID] = len(ops)
			}
			ops = append(ops, op)
			continue
		}
		ops[i].Call, ops[i].Return = min(ops[i].Call, op.Call), min(ops[i].Return, op.Return)
		if earlier, _ := ops[i].Input.(*Attempt); earlier.Error != "" && a.Error == "" {
			ops[i].Input = a
		} else if a.Error == "" && a.Reply != earlier.Reply {
			differ = a.ID
		}
	}
	return ops, differ
}
