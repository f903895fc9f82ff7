package background

import (
	"os"
	"runtime"
	"testing"
	"time"
)

// The job never blocks by itself, so without Yield the reader would wait until Go preempted it, which takes many slices.
func TestWhatArrivesOnTheNetworkIsReadBeforeTheNextSliceOfWork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer w.Close()
	late := 0
	for range 100 {
		read := make(chan error, 1)
		go func() {
			_, err := r.Read(make([]byte, 1))
			read <- err
		}()
		time.Sleep(slice) // the reader begins to wait, and the slice ends
		if _, err := w.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		if Yield(); len(read) == 0 {
			late++
		}
		if err := <-read; err != nil {
			t.Fatal(err)
		}
	}
	// Go promises no order among goroutines, and now and then takes them out of turn.
	if late > 50 {
		t.Fatalf("%d of 100 messages were still unread", late)
	}
}
