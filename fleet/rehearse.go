package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/rehearsal"
)

// This file connects package rehearsal to the fleet's hosts, so that a new feature level is tried on copies of live
// groups before a rollout is committed.

const rehearsalPath = "/v1/rehearsal"

// mountRehearsal adds the admin endpoint that tries a new feature level on copies of this host's replicas. Its
// [rehearsal.Stage] is closed when the agent stops.
func (a *Agent) mountRehearsal() {
	kinds := slices.DeleteFunc(slices.Clone(a.config.Kinds), func(k afloat.Kind) bool { return k.Name == directoryKind })
	stage := rehearsal.NewStage(a.host, kinds)
	a.loops.Go(func() {
		<-a.ctx.Done()
		stage.Close()
	})
	a.Mount("POST "+rehearsalPath, OperatorsOnly, answering(func(r *http.Request) (any, error) {
		var req rehearsal.Request
		if err := readBody(r, maxOrderBytes, &req); err != nil {
			return nil, err
		}
		noteOrder(r, mountedOrder(fmt.Sprint("rehearsal ", req.Session))) // All rounds of a session then share one line in the audit log.
		return stage.Serve(r.Context(), req)
	}))
}

// Rehearse tries the application feature levels that committing the rollout would raise, by running live commands on
// copies of some groups' states. It changes nothing. It uses hosts that run the new build and have been verified
// against the old one, so it works as soon as the first host has. If the next level fails, the error matches
// [rehearsal.ErrFailed], and the report says how.
func (c *Client) Rehearse(ctx context.Context, o rehearsal.Options) (rehearsal.Report, error) {
	s, err := c.surveyAll(ctx)
	if err != nil {
		return rehearsal.Report{}, err
	}
	return c.rehearse(ctx, s, o, nil, nil)
}

func (c *Client) rehearse(ctx context.Context, s *survey, o rehearsal.Options, paused func() error, forking func([]afloat.GroupID)) (rehearsal.Report, error) {
	call := func(ctx context.Context, id afloat.HostID, req rehearsal.Request) (reply rehearsal.Reply, err error) {
		h, err := c.find(ctx, id)
		if err == nil {
			err = c.call(ctx, h, writeTimeout, rehearsalPath, req, &reply)
		}
		if errors.Is(err, errNoEndpoint) {
			err = errors.ErrUnsupported
		}
		return reply, err
	}
	report, err := rehearsal.Run(ctx, rehearsal.Fleet{Hosts: sortedKeys(s.reports), Slow: s.slowHosts(), Call: call, Interrupted: paused, Waiting: c.waiting, Forking: forking}, o)
	if err == nil {
		err = report.Err()
	}
	return report, err
}

// rehearseCommit tries the new application feature levels on copies of live groups, if committing the rollout would
// raise any, and otherwise returns no report. An error blocks the commit, which is also so if nothing could be tried.
func (c *Client) rehearseCommit(ctx context.Context, s *survey, r Rollout, paused func() error, forking func([]afloat.GroupID)) (*rehearsal.Report, error) {
	levels := s.commonLevels()
	raises := slices.ContainsFunc(s.dir.Groups, func(p Placement) bool {
		lead := s.leads[p.Group]
		return lead != nil && lead.Level.App < levels[lead.Kind].App
	})
	if r.NoRehearsal {
		return nil, nil //nolint:nilnil // There is nothing to report.
	}
	if err := s.untriedMigration(); err != nil || !raises {
		return nil, err
	}
	report, err := c.rehearse(ctx, s, rehearsal.Options{}, paused, forking)
	if report.Err() != nil {
		return &report, fmt.Errorf("%w; roll forward to a mended build, or run `afloat rollout back`", err)
	}
	if err == nil {
		err = report.Passed()
	}
	if err != nil && ctx.Err() == nil && !errors.Is(err, ErrPaused) {
		err = fmt.Errorf("%w; mend that, or add --no-rehearsal to turn the new rules on untried", err)
	}
	return &report, err
}
