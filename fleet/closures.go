package fleet

import (
	"context"
	"fmt"
	"maps"
	"net/http"

	"github.com/afloat-raft/afloat"
)

// Closures is for a service whose groups send slots or messages to each other. A forced recovery of such a group may
// lose data that other groups had already sent it. The group then keeps the affected slots and messages closed until
// an operator reopens them. A closure is a short text that says what is closed. Package move implements this
// interface.
type Closures interface {
	// Closed describes the slots and messages that a forced recovery has put on hold, for each group that this host
	// leads and that has any. It must not block.
	Closed() map[afloat.GroupID]string
	// Closure reads linearizably a description of the slots and messages that a forced recovery has put on hold in a
	// group. It is "" if there are none.
	Closure(ctx context.Context, group afloat.GroupID) (string, error)
	// Reopen resumes the slots and messages that a forced recovery has put on hold. It fails with [ErrRefused] if
	// closure no longer describes them.
	Reopen(ctx context.Context, group afloat.GroupID, closure string) error
}

// reopenRequest asks a group to resume the slots and messages that a forced recovery has put on hold, which Closure
// describes. If Closure is empty, the request changes nothing, and the reply has the current description.
type reopenRequest struct {
	Group   afloat.GroupID `json:"group"`
	Closure string         `json:"closure,omitzero"`
}

// Closure says which of a group's slots and messages are on hold because a forced recovery may have lost part of them,
// or returns "" if none are. See docs/building/kit-operations.md.
func (c *Client) Closure(ctx context.Context, group afloat.GroupID) (string, error) {
	return c.reopen(ctx, reopenRequest{Group: group})
}

// Reopen has a group serve the slots and messages that a forced recovery has put on hold, without the data that is
// lost. closure is what [Client.Closure] has returned.
func (c *Client) Reopen(ctx context.Context, group afloat.GroupID, closure string) error {
	if closure == "" {
		return nil
	}
	_, err := c.reopen(ctx, reopenRequest{group, closure})
	return err
}

func (c *Client) reopen(ctx context.Context, req reopenRequest) (closure string, _ error) {
	_, p, err := c.surveyGroup(ctx, req.Group)
	if err != nil {
		return "", err
	}
	var answer reopenRequest
	err = c.insist(ctx, c.patience, func() error {
		st, err := c.leaderOf(ctx, req.Group, p.Hosts)
		if err != nil {
			return err
		}
		h, err := c.find(ctx, st.Leader)
		if err != nil {
			return err
		}
		return c.call(ctx, h, orderTimeout+callTimeout, "/v1/group/reopen", req, &answer)
	})
	return answer.Closure, err
}

func (a *Agent) serveReopen(r *http.Request) (any, error) {
	var req reopenRequest
	if err := readBody(r, maxOrderBytes, &req); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), orderTimeout)
	defer cancel()
	closures, dir, answer := a.options.Closures, a.Directory(), reopenRequest{Group: req.Group}
	var err error
	switch {
	case dir == nil:
		err = a.Waiting()
	case closures == nil || req.Group < 1 || req.Group > afloat.GroupID(len(dir.Groups)) || dir.KindOf(req.Group) != dir.Kind:
	case req.Closure == "":
		answer.Closure, err = closures.Closure(ctx, req.Group)
	default:
		err = closures.Reopen(ctx, req.Group, req.Closure)
	}
	return answer, err
}

// ClosedGroups returns the groups in which a forced recovery has put slots or messages on hold, in order.
func (c *Client) ClosedGroups(ctx context.Context) ([]afloat.GroupID, error) {
	s, err := c.surveyAll(ctx)
	if err != nil {
		return nil, err
	}
	return sortedKeys(s.closed()), nil
}

func (s *survey) closed() map[afloat.GroupID]string {
	closed := map[afloat.GroupID]string{}
	for _, id := range sortedKeys(s.reports) {
		maps.Copy(closed, s.reports[id].Closed)
	}
	return closed
}

// closures returns lines of status that say what forced recoveries have put on hold, and in which groups.
func (s *survey) closures() (lines []string) {
	closed, groups := s.closed(), map[string][]afloat.GroupID{}
	for _, group := range sortedKeys(closed) {
		groups[closed[group]] = append(groups[closed[group]], group)
	}
	for _, closure := range sortedKeys(groups) {
		lines = append(lines, fmt.Sprintf("after a forced recovery, in %s %s; restore the fleet from a backup, or give up what is lost with `afloat group reopen --group %d`, or `--all`",
			listed("group", groups[closure]), closure, groups[closure][0]))
	}
	return lines
}
