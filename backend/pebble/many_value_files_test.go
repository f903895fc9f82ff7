package pebble

import "testing"

// Each flush makes a value file. Once a range of keys is spread over more of them than valuesDepth, an ordinary compaction
// copies the values. One that cannot read a value must only fail, as a sweep does.
func TestOneRottenValueAmongThousandsOfValueFilesDoesNotStopTheInstance(t *testing.T) {
	l, sim := simLogs(t, Driver())
	db := l.Backend.(*instance).db
	for flushes := range valuesDepth + 500 {
		l.add(1, 1, 200)
		l.add(2, 1, 200)
		err := l.commit()
		if err == nil {
			err = db.Flush()
		}
		if err != nil {
			t.Fatalf("after %d flushes, a write that needs no old value has failed: %v", flushes, err)
		}
		if flushes == 0 {
			check(t, sim.FlipBit(newest(sim, valuesSuffix).Name, 100))
		}
	}
}
