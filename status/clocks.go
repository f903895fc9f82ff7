package status

import "time"

// Clocks says which wall clocks disagreed with the agreed time, when a host last asked the others for it. A host that
// carries the time asks at least once a minute. The durations are zero while the clocks are within an election timeout of it.
type Clocks struct {
	// OwnAhead is how far the host's own wall clock is ahead of the agreed time. It is negative if the clock is behind.
	OwnAhead time.Duration `json:"own_ahead_ns,omitzero"`
	// MostAhead is the same for the wall clocks of most hosts, if they agree with each other. The host follows them
	// after FollowsIn, unless they are put right before.
	MostAhead time.Duration `json:"most_ahead_ns,omitzero"`
	FollowsIn time.Duration `json:"follows_in_ns,omitzero"`
	// Unconfirmed is what the host's wall clock shows, if the host needs the time and has agreed on none with others.
	Unconfirmed time.Time `json:"unconfirmed,omitzero"`
	// NoTime says why the host has no time for a write that it was asked for. It is "" once the host has one again.
	NoTime string `json:"no_time,omitempty"`
}
