package main

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALogLineIsWrittenBeforeTheProgramGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		if fmt.Fprintln(&impatientLog{out: &out}, "last words"); out.String() != "last words\n" {
			t.Errorf("the log has %q", &out)
		}
	})
}

func TestALogThatIsNotReadIsWaitedForOnceAndSaysWhatItDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, dropped = 1 << 10, 7
		const kept = 1 + maxUnreadLogBytes/lineBytes // one is in the write that has stalled
		reader, writer := io.Pipe()
		log, began := &impatientLog{out: writer}, time.Now()
		for i := range kept + dropped {
			fmt.Fprintf(log, "%*d\n", lineBytes-1, i)
		}
		if waited := time.Since(began); waited != logPatience {
			t.Errorf("the program waited for %v", waited)
		}
		lines := bufio.NewScanner(reader)
		for i := range kept {
			if lines.Scan(); strings.TrimSpace(lines.Text()) != fmt.Sprint(i) {
				t.Fatalf("line %d is %q", i, strings.TrimSpace(lines.Text()))
			}
		}
		if lines.Scan(); !strings.HasSuffix(lines.Text(), fmt.Sprint("lines=", dropped)) {
			t.Errorf("the last line is %q", lines.Text())
		}
	})
}

func TestALineIsWrittenBeforeWriteReturnsIfTheReaderKeepsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		log := &impatientLog{out: &out}
		for _, want := range []string{"a", "aa"} {
			if fmt.Fprint(log, "a"); out.String() != want {
				t.Fatalf("the reader has %q, want %q", &out, want)
			}
		}
	})
}

func TestAStalledReaderHoldsNothingUpAndIsToldWhatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines, lineBytes = 3000, 1024
		r, w := io.Pipe()
		log, began := &impatientLog{out: w}, time.Now()
		for i := range lines {
			fmt.Fprintf(log, "%*d\n", lineBytes-1, i)
		}
		if log.await(lastLinesPatience); time.Since(began) != logPatience+lastLinesPatience {
			t.Errorf("the lines and the flush took %v", time.Since(began))
		}
		go func() { log.await(lastLinesPatience); w.Close() }()
		text, _ := io.ReadAll(r)
		got := strings.Split(strings.TrimSuffix(string(text), "\n"), "\n")
		kept := len(got) - 1
		for i, line := range got[:kept] {
			if strings.TrimSpace(line) != fmt.Sprint(i) {
				t.Fatalf("line %d is %q", i, strings.TrimSpace(line))
			}
		}
		if kept != 1+maxUnreadLogBytes/lineBytes || !strings.HasSuffix(got[kept], fmt.Sprint(`lines were dropped" lines=`, lines-kept)) {
			t.Errorf("after %d lines comes %q", kept, got[kept])
		}
	})
}
