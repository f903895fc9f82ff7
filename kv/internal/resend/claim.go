package resend

import (
	"slices"
	"time"
)

// A break gives no warning, so the resend can reach another door before any notice does. A door therefore claims a pipeline's head
// before it runs a write of it, and renews the claim in every round until the replies are out. Each round looks at the connections first, and carries their notices.
// So once a rival door has begun a round after a pipeline came here, it has reported every break that it could see by then.

const (
	// maxClaimed bounds the heads of one claim.
	maxClaimed = 2 << 10
	// maxClaimWeight bounds a board's claims, as maxWeight does its notices.
	maxClaimWeight = 8 << 10
)

// Claim lists the pipelines whose writes a door may be running.
type Claim struct {
	Door  uint64        `json:"door"`
	Round uint64        `json:"round"`
	Heads []Head        `json:"heads,omitempty"` // sorted
	Age   time.Duration `json:"age_ns,omitempty"`

	made, heard time.Time
	from        uint64    // the board that last told of it
	seconded    time.Time // when a second board last did
}

func (c *Claim) weight() int { return 5 + len(c.Heads) }

func (c *Claim) has(h Head) bool {
	_, found := slices.BinarySearch(c.Heads, h)
	return found
}

func (c *Claim) meets(other *Claim) bool { return slices.ContainsFunc(c.Heads, other.has) }

// Claim begins a round. It returns the door's new claim, and the other doors that are known to claim one of those heads.
func (b *Board) Claim(heads []Head) (own Claim, rivals []uint64) {
	slices.Sort(heads)
	heads = slices.Compact(heads)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.rounds++
	own = Claim{Door: b.id, Round: b.rounds, Heads: heads[:min(len(heads), maxClaimed)]}
	for door, c := range b.claims {
		if c.meets(&own) {
			rivals = append(rivals, door)
		}
	}
	return own, rivals
}

func (b *Board) hearClaim(c Claim, from uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sweep()
	old, weight := b.claims[c.Door], b.claimWeight+c.weight()
	if old != nil {
		weight -= old.weight()
	}
	switch now := time.Now(); {
	case old != nil && old.Round == c.Round:
		if old.heard = now; old.from != from {
			old.from, old.seconded = from, now
		}
	case (old == nil || old.Round < c.Round) && weight <= maxClaimWeight:
		c.made, c.heard, c.from = now.Add(-max(c.Age, 0)), now, from
		b.claims[c.Door], b.claimWeight = &c, weight
	}
}

// claimsFor returns the claims that concern the door which has sent some news.
func (b *Board) claimsFor(news News) (claims []Claim) {
	if len(news.Claims) == 0 {
		return nil
	}
	asker := &news.Claims[0]
	b.mu.Lock()
	defer b.mu.Unlock()
	for door, c := range b.claims {
		if door != asker.Door && (c.meets(asker) || slices.Contains(news.Rivals, door)) {
			c.Age = time.Since(c.made)
			claims = append(claims, *c)
		}
	}
	return claims
}

// Rivalry follows the other doors that claimed one of a pipeline's heads when it came.
type Rivalry struct {
	board  *Board
	heads  []Head
	since  time.Time
	rounds map[uint64]uint64 // by door, the round that it had reached
}

// Rivals returns the claims to some heads that the hosts have confirmed since a time.
func (b *Board) Rivals(heads []Head, since time.Time) Rivalry {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := Rivalry{b, heads, since, map[uint64]uint64{}}
	for door, c := range b.claims {
		if slices.ContainsFunc(heads, c.has) && !c.heard.Before(since) {
			r.rounds[door] = c.Round
		}
	}
	return r
}

// Settle reports whether every rival has given up its claim, or has begun a round since, or has been silent for so long.
// The next round may have begun already, so it takes two. For each silent door it returns the notice which that door would have posted.
func (r Rivalry) Settle(silence time.Duration) (settled bool, unsaid []Notice) {
	r.board.mu.Lock()
	defer r.board.mu.Unlock()
	for door, round := range r.rounds {
		switch c := r.board.claims[door]; {
		case c == nil || !slices.ContainsFunc(r.heads, c.has) || c.Round >= round+2:
			delete(r.rounds, door)
		case time.Since(c.made) < silence:
			return false, nil
		case c.seconded.Before(r.since): // It may be the one host that was frozen, and not the door.
		default: // All doors name it alike, so that it is used up once.
			head := r.heads[slices.IndexFunc(r.heads, c.has)]
			unsaid = append(unsaid, Notice{Connection: (door ^ uint64(head) + 2*c.Round) | 1, Version: 1, Risk: Lost, Heads: []Head{head}, Life: Life - time.Since(c.made)})
		}
	}
	return true, unsaid
}

// Assume takes the notices of silent doors for true. It posts those of whole pipelines, for Judge to use up.
// It only reports whether there are others, since those would refuse everyone for their whole life.
func (b *Board) Assume(unsaid []Notice) (lost bool) {
	for _, n := range unsaid {
		if n.Heads[0]%2 == 1 {
			b.Post(n)
		} else {
			lost = lost || n.Life > 0
		}
	}
	return lost
}
