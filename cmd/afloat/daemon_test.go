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
