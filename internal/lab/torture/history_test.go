package torture

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

type step struct {
	request
	response
	sent, returned time.Duration
}

func wrote(v verb, value string, how outcome, sent, returned time.Duration) step {
	return step{request{verb: v, value: value}, response{outcome: how, changed: true}, sent, returned}
}

func saw(key int, value string, sent, returned time.Duration) step {
	return step{request{verb: get, key: key}, response{value: value}, sent, returned}
}

func historyOf(steps ...step) *history {
	h := new(history)
	reg, _ := h.pick("tag")
	for client, s := range steps {
		h.add(reg, client, s.request, s.response, s.sent, s.returned)
	}
	return h
}

func firstBroken(r *record) Promise {
	if len(r.failures) == 0 {
		return ""
	}
	return r.failures[0].Promise
}

func TestAHistoryBreaksThePromiseThatItShould(t *testing.T) {
	swapped := func(old, value string, sent, returned time.Duration) step {
		return step{request{verb: swap, old: old, value: value}, response{changed: true}, sent, returned}
	}
	x, y := wrote(set, "x", answered, 0, 1), wrote(set, "y", answered, 2, 3)
	for name, c := range map[string]struct {
		history *history
		broken  Promise
	}{
		"a read beside a write":         {historyOf(x, y, saw(0, "x", 2, 4)), ""},
		"an unknown write lands late":   {historyOf(x, wrote(set, "y", unknown, 2, 3), saw(0, "x", 4, 5), saw(0, "y", 6, 7)), ""},
		"a stale read":                  {historyOf(x, y, saw(0, "x", 4, 5)), Linearizable},
		"a write lost":                  {historyOf(x, saw(0, "", 2, 3)), Linearizable},
		"an unknown write lands twice":  {historyOf(wrote(set, "x", unknown, 0, 1), saw(0, "x", 1, 1), y, saw(0, "x", 4, 5)), Linearizable},
		"two swaps win":                 {historyOf(x, swapped("x", "y", 2, 5), swapped("x", "z", 2, 5)), Linearizable},
		"half an MSET":                  {historyOf(wrote(mset, "x", unknown, 0, 1), saw(0, "x", 2, 3), saw(1, "", 4, 5)), Linearizable},
		"a refused write shows":         {historyOf(wrote(set, "x", refused, 0, 1), saw(0, "x", 2, 3)), Linearizable},
		"an MSET shows below its level": {historyOf(wrote(mset, "x", gated, 0, 1), saw(1, "x", 2, 3)), Gated},
	} {
		r := newRecord(nil, func() {})
		if c.history.check(r); firstBroken(r) != c.broken {
			t.Errorf("%s: the failures are %v; want %q", name, r.failures, c.broken)
		}
	}
}

func TestACheckerThatGivesUpFailsTheRun(t *testing.T) {
	steps := []step{saw(0, "never written", 2, 3)}
	for i := range 60 { // every subset of these must be tried
		steps = append(steps, wrote(set, fmt.Sprint(i), unknown, 0, 1))
	}
	r := newRecord(nil, func() {})
	if historyOf(steps...).registers[0].check(r, time.Millisecond); firstBroken(r) != Unchecked {
		t.Fatalf("the failures are %v", r.failures)
	}
}

func TestAPromiseThatWasNeverCheckedFailsTheRun(t *testing.T) {
	if report := newRecord(nil, func() {}).report(1); report.OK || report.Err() == nil {
		t.Fatalf("an empty run passed: %+v", report)
	}
}

func TestALedgerTellsALostWriteFromADoubledOne(t *testing.T) {
	for got, broken := range map[int64]Promise{6: Durable, 7: "", 8: Once} {
		r := newRecord(nil, func() {})
		if checkSum(r, "sum", got, 7); firstBroken(r) != broken {
			t.Errorf("%d after 7 adds: the failures are %v", got, r.failures)
		}
	}
	r, l := newRecord(nil, func() {}), &ledger{size: smallPageBytes}
	l.pages[3] = 10
	earlier := l.page(3)
	l.pages[3] = 11
	if l.checkPage(r, 3, earlier); firstBroken(r) != Durable {
		t.Errorf("an earlier page: the failures are %v", r.failures)
	}
}

func TestThePictureShowsTheFailureAndTheFaults(t *testing.T) {
	r, path := newRecord(nil, func() {}), filepath.Join(t.TempDir(), pictureFile)
	r.tell("host 3 lost power")
	draw := historyOf(wrote(set, "precious", answered, 0, 1), saw(0, "", 2, 3)).check(r)
	if err := draw(path); err != nil {
		t.Fatal(err)
	}
	if page, _ := os.ReadFile(path); !strings.Contains(string(page), "precious") || !strings.Contains(string(page), "lost power") {
		t.Fatalf("the picture, of %d bytes, lacks the write or the fault", len(page))
	}
}
