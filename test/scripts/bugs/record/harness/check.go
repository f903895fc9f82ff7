//go:build ignore

package main

// The checker sees only the record: what was sent, when, and what came back.

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const never = time.Duration(1) << 62

// A key that begins with c is a counter. Any other names a pair of registers in one slot, of which Side picks one.
type op struct {
	Via, Key, Verb, Arg, Old, Out, Err string
	Side                               int
	Fate                               byte // y: answered; n: said not to be applied; ?: unknown
	Call, Ret                          time.Duration
	Host                               int
	ID                                 []string `json:",omitempty"`
}

type verdict func(promise int, format string, a ...any)

// All values are distinct, and "" is absence. mset and del2 change both registers at once.
var pair = porcupine.Model{
	Init: func() any { return [2]string{} },
	Step: func(state, in, _ any) (bool, any) {
		s, o := state.([2]string), in.(*op)
		mine, out := &s[o.Side], "0"
		switch {
		case o.Verb == "get":
			out = *mine
		case o.Verb == "set", o.Verb == "nx" && *mine == "", o.Verb == "cas" && *mine != "" && *mine == o.Old:
			*mine, out = o.Arg, "1"
		case o.Verb == "mset":
			s, out = [2]string{o.Arg, o.Arg}, "1"
		case o.Verb == "del" && *mine != "":
			*mine, out = "", "1"
		case o.Verb == "del2":
			s, out = [2]string{}, fmt.Sprint(min(len(s[0]), 1)+min(len(s[1]), 1))
		}
		return o.Fate == '?' || out == o.Out, s
	},
}

func checkPair(ops []*op, bad verdict) {
	seen, writer := map[string]bool{}, map[string]*op{}
	for _, o := range ops {
		writer[o.Arg] = o
	}
	for _, o := range ops {
		v := o.Out
		if o.Verb == "cas" && o.Out == "1" {
			v = o.Old
		} else if o.Verb != "get" || v == "" {
			continue
		}
		if seen[v] = true; writer[v] == nil {
			bad(3, "a value that nobody wrote: %+v", *o)
		} else if writer[v].Fate == 'n' {
			bad(27, "a refused write took effect: %+v, seen by %+v", *writer[v], *o)
		}
	}
	// An unknown write may be left out, so a pass without the unseen ones is a pass.
	for _, all := range []bool{false, true} {
		var h []porcupine.Operation
		for _, o := range ops {
			if o.Fate == 'y' {
				h = append(h, porcupine.Operation{Input: o, Call: int64(o.Call), Return: int64(o.Ret)})
			} else if o.Fate == '?' && o.Verb != "get" && (all || o.Arg == "" || seen[o.Arg]) {
				h = append(h, porcupine.Operation{Input: o, Call: int64(o.Call), Return: int64(never)})
			}
		}
		switch r := porcupine.CheckOperationsTimeout(pair, h, 2*time.Second); {
		case r == porcupine.Ok:
			count("pairs linearizable")
			return
		case all && r == porcupine.Illegal:
			bad(3, "%s is not linearizable (%d operations)", ops[0].Key, len(h))
		case all:
			count("pairs undecided")
		}
	}
}

func number(s string) int { v, _ := strconv.Atoi(s); return v }

// A counter only ever gets 1 added, so its sums give the order.
func checkCounter(ops []*op, bad verdict) {
	var done []*op
	var unsure []time.Duration
	began, sums := 0, map[int]*op{}
	n := func(o *op) int { return number(o.Out) }
	for _, o := range ops {
		if o.Fate == 'y' {
			done = append(done, o)
		}
		if o.Verb == "incr" && o.Fate != 'n' {
			began++
		}
		if o.Verb == "incr" && o.Fate == '?' {
			unsure = append(unsure, o.Call)
		} else if o.Verb == "incr" && o.Fate == 'y' {
			if other := sums[n(o)]; other != nil {
				bad(2, "two adds got one sum: %+v and %+v", *other, *o)
			}
			sums[n(o)] = o
		}
	}
	slices.Sort(unsure)
	byRet := slices.SortedFunc(slices.Values(done), func(a, b *op) int { return cmp.Compare(a.Ret, b.Ret) })
	slices.SortFunc(done, func(a, b *op) int { return cmp.Compare(a.Call, b.Call) })
	high := &op{}
	holes := []int{0} // holes[v] counts the sums up to v that no answered add got
	for _, o := range done {
		for ; len(byRet) > 0 && byRet[0].Ret < o.Call; byRet = byRet[1:] {
			if n(byRet[0]) > n(high) {
				high = byRet[0]
			}
		}
		if n(o) < n(high) || o.Verb == "incr" && n(o) == n(high) {
			bad(3, "stale or lost: %+v after %+v", *o, *high)
			return
		}
		for v := len(holes); v <= min(n(o), began+1); v++ {
			holes = append(holes, holes[v-1]+map[bool]int{true: 1}[sums[v] == nil])
		}
		if n(o) > began || holes[n(o)] > sort.Search(len(unsure), func(i int) bool { return unsure[i] > o.Ret }) {
			bad(25, "an add ran twice, or a refused one ran: %+v", *o)
			return
		}
		if add := sums[n(o)]; add != nil && add.Call > o.Ret {
			bad(3, "a read from the future: %+v before %+v", *o, *add)
		}
	}
	count("counters checked")
}

// checkOrder takes one pipeline's commands for one counter, as they were sent.
func checkOrder(ops []*op, goesOn bool, bad verdict) {
	last, failed := 0, (*op)(nil)
	for _, o := range ops {
		if v := number(o.Out); o.Fate != 'y' {
			failed = o
		} else if failed != nil && !goesOn {
			bad(186, "%+v ran behind %+v", *o, *failed)
			return
		} else if v < last || v == last && o.Verb == "incr" {
			bad(28, "out of order: %+v after %d", *o, last)
			return
		} else {
			last = v
		}
	}
}

func byKey(ops []*op) map[string][]*op {
	keys := map[string][]*op{}
	for _, o := range ops {
		keys[o.Key] = append(keys[o.Key], o)
	}
	return keys
}

func checkKeys(ops []*op, bad verdict) {
	for key, ops := range byKey(ops) {
		if key[0] == 'c' {
			checkCounter(ops, bad)
		} else {
			checkPair(ops, bad)
		}
	}
}

func checkAnswers(ops []*op, bad verdict) {
	for _, o := range ops {
		word, _, _ := strings.Cut(o.Err, " ")
		switch word {
		case "MOVED", "TRYAGAIN", "CLUSTERDOWN":
			if o.Via == "door" || o.Via == "pipe" || o.Via == "side" || o.Via == "lib" {
				bad(113, "%+v", *o)
			}
		case "", "ERR", "FEATURE", "DISKFULL", "UNKNOWN", "TOOOLD", "RESULTLOST", "UNSAFE", "kv:", "lib:", "http", "unsent", "broken", "silent":
		default:
			bad(58, "%+v", *o)
		}
		if o.Via == "bare" && o.Verb != "get" && o.Fate == 'y' {
			bad(184, "%+v", *o)
		}
		if o.Verb == "mset" && o.Fate == 'y' && o.Ret < commitAt {
			bad(5, "%+v", *o)
		}
		if word == "FEATURE" && o.Call > committed {
			bad(60, "%+v", *o)
		}
	}
	checkKeys(ops, bad)
}

// A span is the time of one step. If Spare, every group keeps a quorum in it.
type span struct {
	Name     string
	From, To time.Duration
	Spare    bool
	Doors    bool // no fault hits a door
}

// checkService reports pauses, and errors of the clients that are promised none. It judges only errors: time needs a control.
func checkService(ops []*op, spans []span, bad verdict) {
	for _, s := range spans {
		errs, slow, side, first := map[string]int{}, &op{}, &op{}, map[int]*op{}
		for _, o := range ops {
			if o.Call < s.From || o.Call > s.To || o.Verb == "mset" && strings.Contains(o.Err, "FEATURE") {
				continue
			}
			if o.Via == "probe" && o.Ret-o.Call > slow.Ret-slow.Call {
				slow = o
			}
			if o.Via == "side" && o.Ret-o.Call > side.Ret-side.Call {
				side = o
			}
			if p := map[string]int{"side": 114, "lib": 114, "go": 101, "probe": 101, "door": 905, "pipe": 905, "noresend": 905}[o.Via]; p != 0 && (p != 905 || s.Doors) && o.Err != "" && o.Ret < s.To {
				errs[fmt.Sprintf("%s %.70s", o.Via, o.Err)]++
				first[p] = cmp.Or(first[p], o)
			}
		}
		mark := map[bool]string{true: " SLOW"}[s.Spare && slow.Ret-slow.Call > 2*time.Second]
		logf("SPAN %s %.1f-%.1f pause %.2f at %.1f%s, door %.2f, stall %.2f %v", s.Name, s.From.Seconds(), s.To.Seconds(), (slow.Ret - slow.Call).Seconds(), slow.Call.Seconds(), mark,
			(side.Ret - side.Call).Seconds(), longestStall(s.From, s.To).Seconds(), errs)
		if side.Ret-side.Call > 5*time.Second {
			bad(899, "in %s: %+v", s.Name, *side)
		}
		for promise, o := range first {
			if s.Spare {
				bad(promise, "in %s: %+v", s.Name, *o)
			}
		}
	}
}

// forged gives the checker false records, as "key verb side arg old out fate call return", and true ones.
func forged() {
	for text, want := range map[string]int{
		"r set 0 a - 1 y 1 2; r get 0 - - a y 3 4":                         0,
		"r set 0 a - - ? 1 2; r get 0 - - - y 3 4; r get 0 - - a y 5 6":    0,
		"c incr 0 - - - ? 1 2; c incr 0 - - 2 y 3 4":                       0,
		"r mset 0 a - 1 y 1 8; r get 0 - - - y 2 3; r get 1 - - a y 4 5":   0,
		"r mset 0 a - 1 y 1 8; r get 0 - - a y 2 3; r get 1 - - - y 4 5":   3,
		"r mset 0 a - 1 y 1 2; r del2 0 - - 1 y 3 4":                       3,
		"r set 0 a - 1 y 1 2; r get 0 - - - y 3 4":                         3,
		"r set 0 a - 1 y 1 2; r set 0 b - 1 y 3 4; r get 0 - - a y 5 6":    3,
		"r set 0 a - 1 y 1 2; r del 0 - - 1 y 3 4; r get 0 - - a y 5 6":    3,
		"r set 0 a - 1 y 1 2; r cas 0 b a 1 y 3 6; r cas 0 c a 1 y 3 6":    3,
		"r nx 0 a - 1 y 1 4; r nx 0 b - 1 y 1 4":                           3,
		"r set 0 a - - ? 1 2; r get 0 - - a y 3 4; r get 0 - - - y 5 6":    3,
		"r get 0 - - torn y 1 2":                                           3,
		"r set 0 a - - n 1 2; r get 0 - - a y 3 4":                         27,
		"c incr 0 - - 1 y 1 4; c incr 0 - - 1 y 2 3":                       2,
		"c incr 0 - - 1 y 1 2; c get 0 - - - y 3 4":                        3,
		"c get 0 - - 1 y 1 2; c incr 0 - - 1 y 3 4":                        3,
		"c incr 0 - - 1 y 1 2; c get 0 - - 2 y 3 4":                        25,
		"c incr 0 - - - n 1 2; c incr 0 - - 2 y 3 4; c incr 0 - - - ? 5 6": 25,
	} {
		var ops []*op
		for line := range strings.SplitSeq(text, "; ") {
			f := strings.Split(strings.ReplaceAll(line, "-", ""), " ")
			ops = append(ops, &op{Key: f[0], Verb: f[1], Side: number(f[2]), Arg: f[3], Old: f[4], Out: f[5], Fate: f[6][0], Call: time.Duration(f[7][0]), Ret: time.Duration(f[8][0])})
		}
		var got []int
		checkKeys(ops, func(p int, _ string, _ ...any) { got = append(got, p) })
		if count("made-up records"); want == 0 && got != nil || want != 0 && !slices.Contains(got, want) {
			found("the checker says %v of %q", got, text)
		}
	}
	var got []int
	note := func(p int, _ string, _ ...any) { got = append(got, p) }
	checkOrder([]*op{{Fate: 'y', Out: "2"}, {Fate: 'y', Out: "1"}}, false, note)
	checkOrder([]*op{{Fate: 'n'}, {Fate: 'y', Out: "1"}}, false, note)
	checkService([]*op{{Via: "side", Err: "ERR", Call: 1, Ret: 6e9}}, []span{{Name: "forged", To: 7e9, Spare: true}}, note)
	checkAnswers([]*op{{Via: "bare", Key: "r", Verb: "mset", Arg: "a", Out: "1", Fate: 'y', Call: 1, Ret: 2}}, note)
	if !slices.Equal(got, []int{28, 186, 899, 114, 184, 5}) {
		found("the checker says %v of order and service", got)
	}
}

// forgeReal spoils a copy of the true record of a run: it undoes the last add of a counter, and runs it twice.
func forgeReal(ops []*op) {
	for _, change := range []int{-1, 1} {
		for _, ops := range byKey(ops) {
			end := *ops[len(ops)-1]
			if end.Key[0] != 'c' || number(end.Out) < 2 || slices.ContainsFunc(ops, func(o *op) bool { return o.Fate == '?' }) {
				continue
			}
			caught := false
			end.Out = fmt.Sprint(number(end.Out) + change)
			checkCounter(append(slices.Clone(ops[:len(ops)-1]), &end), func(int, string, ...any) { caught = true })
			if count("forgeries of the real record"); !caught {
				found("the checker missed a forgery of %s", end.Key)
			}
			break
		}
	}
}
