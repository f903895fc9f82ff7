package load

import (
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Millis is a duration that is shown, and written to JSON, in milliseconds.
type Millis time.Duration

func (m Millis) value() float64 { return float64(m) / float64(time.Millisecond) }

func (m Millis) String() string {
	digits := 2
	if m >= Millis(100*time.Millisecond) {
		digits = 0
	}
	return strconv.FormatFloat(m.value(), 'f', digits, 64) + " ms"
}

// MarshalJSON writes a number of milliseconds.
func (m Millis) MarshalJSON() ([]byte, error) {
	return strconv.AppendFloat(nil, m.value(), 'f', 3, 64), nil
}

// UnmarshalJSON reads a number of milliseconds.
func (m *Millis) UnmarshalJSON(text []byte) error {
	d, err := time.ParseDuration(string(text) + "ms")
	*m = Millis(d)
	return err
}

// Histogram records durations with a precision of one microsecond, or three significant digits. Its zero value is
// empty.
type Histogram struct{ micros *hdrhistogram.Histogram }

const longestMicros = int64(time.Hour / time.Microsecond)

func (h *Histogram) made() *hdrhistogram.Histogram {
	if h.micros == nil {
		h.micros = hdrhistogram.New(1, longestMicros, 3)
	}
	return h.micros
}

// Record adds a duration.
func (h *Histogram) Record(d time.Duration) {
	_ = h.made().RecordValue(min(max(d.Microseconds(), 0), longestMicros)) // only a value out of range fails
}

// Merge adds all of other's durations.
func (h *Histogram) Merge(other *Histogram) {
	if other.micros != nil {
		h.made().Merge(other.micros)
	}
}

// Count returns how many durations there are.
func (h *Histogram) Count() int64 {
	if h.micros == nil {
		return 0
	}
	return h.micros.TotalCount()
}

// Percentile returns the duration that p percent do not exceed, or 0 if there are none.
func (h *Histogram) Percentile(p float64) Millis {
	if h.Count() == 0 {
		return 0
	}
	return Millis(time.Duration(h.micros.ValueAtPercentile(p)) * time.Microsecond)
}

func (h *Histogram) reset() { h.made().Reset() }

// histogramJSON has figures for people, and the whole histogram for merging.
type histogramJSON struct {
	Count int64  `json:"count"`
	P50   Millis `json:"p50_ms"`
	P99   Millis `json:"p99_ms"`
	P999  Millis `json:"p999_ms"`
	Max   Millis `json:"max_ms"`
	HDR   string `json:"hdr,omitempty"`
}

// MarshalJSON writes the main percentiles, and the standard HDR encoding.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	out := histogramJSON{
		Count: h.Count(), P50: h.Percentile(50), P99: h.Percentile(99), P999: h.Percentile(99.9), Max: h.Percentile(100),
	}
	if out.Count > 0 {
		encoded, err := h.micros.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		if err != nil {
			return nil, err
		}
		out.HDR = string(encoded)
	}
	return json.Marshal(out)
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (h *Histogram) UnmarshalJSON(text []byte) error {
	var in histogramJSON
	err := json.Unmarshal(text, &in)
	if h.micros = nil; err == nil && in.HDR != "" {
		h.micros, err = hdrhistogram.Decode([]byte(in.HDR))
	}
	if err == nil && h.Count() != in.Count {
		err = fmt.Errorf("a histogram holds %d values, but says %d", h.Count(), in.Count)
	}
	return err
}
