package fleet

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
)

// A fleet may mix this build with 4e5f285d. An earlier host lacks rules that safety rests on: it keeps no notes of its peers, and
// announces no group. The transport refuses its handshake. The client believes none of its reports, and changes nothing in a fleet
// that has such a host.

// errTooOld marks a host whose build cannot serve beside this one.
var errTooOld = errors.New("a build from before 4e5f285d cannot serve beside this one")

// isTooOld reports whether a goal names one of the builds that 4e5f285d could serve beside, and this one cannot.
// A rollout that 4e5f285d has left open may have begun on one.
func (g Goal) isTooOld() bool {
	return strings.Contains(g.build(), "93481c6") || strings.Contains(g.build(), "f88932a")
}

// reportOf asks one host for its report.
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

// refusingTooOld passes on a survey, unless it has met a host whose build is too old. Such a host serves, so it must not pass for one that is down.
func refusingTooOld(s *survey, err error) (*survey, error) {
	if err != nil {
		return nil, err
	}
	return s, s.tooOld()
}
