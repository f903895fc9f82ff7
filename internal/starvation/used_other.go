//go:build !linux

package starvation

import "time"

// Used returns 0, since [Meter.Delays] has no figures here that it could be compared with.
func (*Meter) Used() time.Duration { return 0 }
