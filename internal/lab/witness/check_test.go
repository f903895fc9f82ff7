package witness

import (
	"bufio"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

var testLimits = Limits{Pause: 100, Search: time.Minute}

// sound returns a history that keeps every promise. Attempt i runs from 10i+1 to 10i+5.
func sound() ([]Attempt, []Mark) {
	history := []Attempt{
		0:  {Object: "n", Op: opAdd, Value: "5", ID: "1.1", Error: noReply},
		1:  {Object: "n", Op: opAdd, Value: "5", ID: "1.1", Reply: "5"},
		2:  {Object: "n", Op: opAdd, Value: "5", ID: "1.1", Reply: "5", Replay: true},
		3:  {Object: "n", Op: opAdd, Value: "2", Error: "TRYAGAIN"},
		4:  {Object: "c", Op: opNX, Value: "a", Reply: "OK"},
		5:  {Object: "c", Op: opCAS, Value: "b", Old: "a", Reply: "OK"},
		6:  {Object: "c", Op: opCAS, Value: "c", Old: "a"},
		7:  {Object: "c", Op: opSet, Value: "late", Error: "UNKNOWN"},
		8:  {Object: "c", Op: opGet, Reply: "b"},
		9:  {Object: "p", Op: opMSet, Value: "x", Error: "FEATURE"},
		10: {Object: "p", Op: opMSet, Value: "y", Reply: "OK"},
		11: {Object: "n", Op: opGet, Reply: "5", Final: true},
		12: {Object: "c", Op: opGet, Reply: "late", Final: true},
		13: {Object: "p", Op: opGet, Reply: "y", Final: true},
	}
	for i := range history {
		history[i].Host, history[i].Call, history[i].Return = "h", int64(10*i+1), int64(10*i+5)
	}
	return history, []Mark{{At: 1, Kind: markOne}, {At: 100, Kind: markFeatures}, {At: 140, Kind: markMany}}
}

func TestASoundHistoryPasses(t *testing.T) {
	history, marks := sound()
	if v := Check(history, marks, testLimits); len(v.Broken) > 0 {
		t.Fatal(v.Broken)
	}
}

func TestEachBrokenPromiseIsFound(t *testing.T) {
	for name, c := range map[string]struct {
		harm func([]Attempt, []Mark)
		want string
	}{
		"a lost write":          {func(h []Attempt, _ []Mark) { h[11].Reply = "" }, "no order"},
		"a stale read":          {func(h []Attempt, _ []Mark) { h[8].Reply = "a" }, "no order"},
		"two swaps of a value":  {func(h []Attempt, _ []Mark) { h[6].Reply = "OK" }, "no order"},
		"a retry counts twice":  {func(h []Attempt, _ []Mark) { h[11].Reply = "10" }, "no order"},
		"a retry's new answer":  {func(h []Attempt, _ []Mark) { h[2].Reply = "10" }, "two different answers"},
		"a refused write lands": {func(h []Attempt, _ []Mark) { h[11].Reply = "7" }, "no order"},
		"a refused MSET lands":  {func(h []Attempt, _ []Mark) { h[13].Reply = "x" }, "no order"},
		"a feature comes early": {func(_ []Attempt, m []Mark) { m[1].At = 120 }, "P3"},
		"no read-back":          {func(h []Attempt, _ []Mark) { h[12].Error = "CLUSTERDOWN" }, "not read back"},
		"a replica not read":    {func(h []Attempt, _ []Mark) { h[3].Host = "other" }, "not read back"},
		"a pause":               {func(_ []Attempt, m []Mark) { m[2].At = 300 }, "P5"},
		"one full disk refuses": {func(h []Attempt, _ []Mark) { h[3].Error = diskFull }, "want of room"},
		"a strange error":       {func(h []Attempt, _ []Mark) { h[7].Error = "OOPS" }, "undocumented"},
		"a failed rollback":     {func(_ []Attempt, m []Mark) { m[0].Kind = markFailed }, "operator"},
	} {
		t.Run(name, func(t *testing.T) {
			history, marks := sound()
			c.harm(history, marks)
			broken := Check(history, marks, testLimits).Broken
			if len(broken) == 0 || slices.ContainsFunc(broken, func(s string) bool { return !strings.Contains(s, c.want) }) {
				t.Fatalf("found %q, want only %q", broken, c.want)
			}
		})
	}
}

func TestAnOverloadMayOnlyBeRefusedAtTheDoor(t *testing.T) {
	const busy = "TRYAGAIN overloaded, try again shortly"
	for name, c := range map[string]struct {
		errors []string
		end    int64
		want   string
	}{
		"refused at the door": {[]string{busy, "MOVED 1 h"}, 100, ""},
		"no overload":         {nil, 100, "nothing was refused"},
		"timed out":           {[]string{busy, "TRYAGAIN no leader with a quorum answered in time"}, 100, "ended in TRYAGAIN"},
		"outcome unknown":     {[]string{busy, "UNKNOWN"}, 100, "ended in UNKNOWN"},
		"all is refused":      {[]string{busy}, 200, "P5"},
	} {
		t.Run(name, func(t *testing.T) {
			history := []Attempt{{Op: opGet, Call: 300, Return: 301, Final: true}}
			for _, text := range c.errors {
				a := Attempt{Op: opSet, Value: "a", Call: 2, Return: 3}
				a.conclude(reply{text: text, failed: true}, nil)
				history = append(history, a)
			}
			broken := Check(history, []Mark{{At: 1, Kind: markOverload}, {At: c.end, Kind: markMany}}, testLimits).Broken
			if found := strings.Join(broken, "; "); (found == "") != (c.want == "") || !strings.Contains(found, c.want) {
				t.Fatalf("found %q, want %q", found, c.want)
			}
		})
	}
}

func TestAPipelineOutOfOrderIsFound(t *testing.T) {
	for name, c := range map[string]struct {
		answers [4]string // to the adds of 1, 2 and 4, and to the read-back
		want    string
	}{
		"in order":                {[4]string{"1", "3", "7", "7"}, ""},
		"cut short":               {[4]string{"1", "UNKNOWN", "ERR", "3"}, ""},
		"two change places":       {[4]string{"3", "2", "7", "7"}, "out of order"},
		"one runs after a gap":    {[4]string{"1", "MOVED", "5", "5"}, "out of order"},
		"a gap that nobody heard": {[4]string{noReply, noReply, noReply, "6"}, "out of order"},
		"a refused one lands":     {[4]string{"1", "UNKNOWN", "ERR", "7"}, "no order"},
	} {
		t.Run(name, func(t *testing.T) {
			var history []Attempt
			for i, amount := range pipedAmounts {
				a := Attempt{Object: pipedKey, Stream: streamPiped, Op: opAdd, Value: amount, Call: 1, Return: 2}
				a.Reply = c.answers[i]
				if number(a.Reply) == 0 {
					a.Reply, a.Error = "", a.Reply
				}
				history = append(history, a)
			}
			history = append(history, Attempt{Object: pipedKey, Op: opGet, Reply: c.answers[3], Call: 3, Return: 4, Final: true})
			broken := strings.Join(Check(history, nil, testLimits).Broken, "; ")
			if (broken == "") != (c.want == "") || !strings.Contains(broken, c.want) {
				t.Fatalf("found %q, want %q", broken, c.want)
			}
		})
	}
}

func TestOneWrongByteInALargeValueIsFound(t *testing.T) {
	value := strings.Repeat("a", leastLargeValue)
	for read, findings := range map[string]int{value: 0, value[:5000] + "b" + value[5001:]: 1, value[1:]: 1} {
		history := []Attempt{
			{Op: opSet, Stream: streamLarge, Value: digest(value), Reply: "OK", Call: 1, Return: 2},
			{Op: opGet, Call: 3, Return: 4, Final: true},
		}
		history[1].conclude(reply{text: read}, nil)
		if broken := Check(history, nil, testLimits).Broken; len(broken) != findings {
			t.Errorf("found %q, want %d findings", broken, findings)
		}
	}
}

func TestASearchThatGivesUpIsAFailure(t *testing.T) {
	// No subset of these even amounts makes 1, and there are 2^40 to try.
	history := []Attempt{{Op: opGet, Reply: "1", Call: 2, Return: 3, Final: true}}
	for i := range 40 {
		history = append(history, Attempt{Op: opAdd, Value: strconv.Itoa(2 << i), Call: 1, Error: noReply})
	}
	broken := Check(history, nil, Limits{Search: time.Millisecond}).Broken
	if !slices.ContainsFunc(broken, func(s string) bool { return strings.Contains(s, "gave up") }) {
		t.Fatalf("found %q", broken)
	}
}

func TestAnEmptyHistoryIsAFailure(t *testing.T) {
	if len(Check(nil, nil, testLimits).Broken) == 0 {
		t.Fatal("it passed")
	}
}

func FuzzReadReply(f *testing.F) {
	f.Add("*4\r\n:1\r\n:0\r\n$-1\r\n$2\r\nOK\r\n")
	f.Add("-MOVED 1 a:1\r\n")
	f.Fuzz(func(_ *testing.T, in string) { _, _ = readReply(bufio.NewReader(strings.NewReader(in))) })
}
