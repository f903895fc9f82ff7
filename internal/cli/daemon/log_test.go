package daemon

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALineIsWrittenBeforeWriteReturnsIfTheReaderKeepsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		log := NewLog(&out)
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
		log, began := NewLog(w), time.Now()
		for i := range lines {
			fmt.Fprintf(log, "%*d\n", lineBytes-1, i)
		}
		if log.Flush(); time.Since(began) != lineWait+flushWait {
			t.Errorf("the lines and the flush took %v", time.Since(began))
		}
		go func() { log.Flush(); w.Close() }()
		text, _ := io.ReadAll(r)
		got := strings.Split(strings.TrimSuffix(string(text), "\n"), "\n")
		kept := len(got) - 1
		for i, line := range got[:kept] {
			if strings.TrimSpace(line) != fmt.Sprint(i) {
				t.Fatalf("line %d is %q", i, strings.TrimSpace(line))
			}
		}
		if kept != 1+maxQueuedBytes/lineBytes || !strings.Contains(got[kept], fmt.Sprintf(`"%d lines were dropped`, lines-kept)) {
			t.Errorf("after %d lines comes %q", kept, got[kept])
		}
	})
}
