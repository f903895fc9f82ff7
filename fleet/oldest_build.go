package fleet

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
)

// The oldest build that can share a fleet with this one is version 0.0.6 (4e5f285d). An earlier host lacks rules that
// safety depends on: it keeps no notes of how far its peers' stores have come, and announces no groups. The transport
// refuses its handshake. The client ignores its reports, and changes nothing in a fleet that has such a host.

// errTooOld marks a host whose build cannot serve beside this one.
var errTooOld = errors.New("a build from before 4e5f285d cannot serve beside this one")

// isTooOld reports whether a goal names a build that can share a fleet with version 0.0.6 (4e5f285d), but not with this
// build. A rollout that version 0.0.6 left open may have begun on such a build.
func (g Goal) isTooOld() bool {
	return strings.Contains(g.build(), "93481c6") || strings.Contains(g.build(), "f88932a")
}

// reportOf asks one host for its report. It returns errTooOld for a host from before version 0.0.6.
func (c *Client) reportOf(ctx context.Context, h Host, timeout time.Duration, query string) (*Report, error) {
	r := new(Report)
	if err := c.inquire(ctx, h, timeout, "/v1/report"+query, r); err != nil {
		return r, err
	}
	if r.Self.ID == 0 {
		return r, h.wrap(final(fmt.Errorf("it runs build %.40q, and %w; restart every such host on 4e5f285d first, with that build's `afloat rollout restart`",
			r.Build, errTooOld)))
	}
	return r, nil
}

// tooOld returns the refusal of the first host whose build is too old, or nil. A retired host does not count.
func (s *survey) tooOld() error {
	for _, id := range sortedKeys(s.down) {
		if errors.Is(s.down[id], errTooOld) && (s.dir == nil || !s.dir.isRetired(id)) {
			return s.down[id]
		}
	}
	return nil
}

// refusingTooOld passes on a survey's result, but adds an error if some host's build is too old. Such a host is
// serving, so it must not be mistaken for one that is down.
func refusingTooOld(s *survey, err error) (*survey, error) {
	if err != nil {
		return nil, err
	}
	return s, s.tooOld()
}
