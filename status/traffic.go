package status

// Rates are means over the last five to ten seconds. A write is one command of the log, and a read is one query of a
// state machine, even if the application has batched several of its own operations into it. A write counts at the
// leader that appends it, and a read where it runs.
type Rates struct {
	WritesPerSecond float64 `json:"writes_per_s"`
	ReadsPerSecond  float64 `json:"reads_per_s"`
}

// Total returns the writes and reads per second together.
func (r Rates) Total() float64 { return r.WritesPerSecond + r.ReadsPerSecond }

// Plus returns the sum of two rates.
func (r Rates) Plus(other Rates) Rates {
	return Rates{r.WritesPerSecond + other.WritesPerSecond, r.ReadsPerSecond + other.ReadsPerSecond}
}

// Requests counts a host's writes and reads since it started.
type Requests struct {
	// Writes and Reads are by the name of the groups' kind, and are counted as in [Rates].
	Writes map[string]uint64 `json:"writes"`
	Reads  map[string]uint64 `json:"reads"`
	// Errors counts the writes and reads that this host was asked for, and failed through no fault of the caller's.
	// It has every cause: "busy", "unavailable", "disk_full" and "stopped". Each attempt counts, even if a retry succeeds.
	Errors map[string]uint64 `json:"errors"`
	// ErrorsPerSecond is their mean rate over the last five to ten seconds.
	ErrorsPerSecond float64 `json:"errors_per_s"`
}
