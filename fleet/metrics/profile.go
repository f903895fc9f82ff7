package metrics

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"runtime/pprof"
	"runtime/trace"
	"strconv"
	"sync"
	"time"
)

// maxProfileSeconds keeps a profile within the admin API's timeout for a reply.
const maxProfileSeconds = 100

// recording admits one timed profile at a time, since their settings belong to the process.
var recording sync.Mutex

// serveProfile answers `go tool pprof` and `go tool trace`. Importing
// net/http/pprof would do so too, but that also puts the profiles on
// http.DefaultServeMux, unguarded, in every application that links this package.
func serveProfile(w http.ResponseWriter, r *http.Request) {
	name, query := r.PathValue("profile"), r.URL.Query()
	debug, _ := strconv.Atoi(query.Get("debug"))
	start, stop := recorder(name, debug)
	if start == nil {
		if p := pprof.Lookup(name); p != nil {
			_ = p.WriteTo(w, debug) // a write error only means that the caller has gone
			return
		}
		http.Error(w, "ask for profile, trace, block or mutex with ?seconds=N, or for heap, allocs or goroutine", http.StatusNotFound)
		return
	}
	seconds, err := strconv.Atoi(cmp.Or(query.Get("seconds"), "30"))
	if err != nil || seconds < 1 || seconds > maxProfileSeconds {
		http.Error(w, fmt.Sprint("seconds must be from 1 to ", maxProfileSeconds), http.StatusBadRequest)
		return
	}
	if !recording.TryLock() {
		http.Error(w, "another profile is being recorded; try again when it ends", http.StatusConflict)
		return
	}
	defer recording.Unlock()
	if err := start(w); err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	defer stop(w)
	select {
	case <-time.After(time.Duration(seconds) * time.Second):
	case <-r.Context().Done():
	}
}

// recorder returns the functions that start and stop a profile which has a cost while it is on, or nil for any other
// profile. The block and mutex profiles accumulate over all the periods in which they were on.
func recorder(name string, debug int) (start func(io.Writer) error, stop func(io.Writer)) {
	sampled := func(setRate func(int), rate int) (func(io.Writer) error, func(io.Writer)) {
		return func(io.Writer) error { setRate(rate); return nil },
			func(w io.Writer) { setRate(0); _ = pprof.Lookup(name).WriteTo(w, debug) }
	}
	switch name {
	case "profile":
		return pprof.StartCPUProfile, func(io.Writer) { pprof.StopCPUProfile() }
	case "trace":
		return trace.Start, func(io.Writer) { trace.Stop() }
	case "block":
		return sampled(runtime.SetBlockProfileRate, int(10*time.Microsecond))
	case "mutex":
		return sampled(func(rate int) { runtime.SetMutexProfileFraction(rate) }, 10)
	}
	return nil, nil
}
