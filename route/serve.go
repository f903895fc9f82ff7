package route

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/route/dispatch"
)

const endpoint = "/v1/route"

// call is a write or a read, as it travels to a host.
type call struct {
	Group afloat.GroupID  `json:"group"`
	Write *afloat.Request `json:"write,omitempty"`
	Query []byte          `json:"query,omitempty"`
	// Peek makes the query a stale read, which needs no leader, and is answered once the replica has applied MinIndex.
	Peek     bool   `json:"peek,omitempty"`
	MinIndex uint64 `json:"min_index,omitempty"`
	// Probe asks only for the leader, and for an index that is committed.
	Probe bool `json:"probe,omitempty"`
}

func (c *call) run(ctx context.Context, g *afloat.Group) (res afloat.Result, err error) {
	switch {
	case c.Write != nil:
		return g.Do(ctx, *c.Write)
	case c.Probe:
		prepared, err := g.NewSession().Prepare(ctx, afloat.Request{})
		return afloat.Result{Index: prepared.ID.After}, err
	case c.Peek && c.MinIndex == Latest: // Read would not tell the index. The host's own timeout ends this wait.
		answered := make(chan struct{})
		g.SubmitRead(c.Query, func(r afloat.Result, e error) {
			res, err = r, e
			close(answered)
		})
		<-answered
		return res, err
	case c.Peek:
		return g.PeekAfter(ctx, c.MinIndex, c.Query)
	}
	res.Data, err = g.Read(ctx, c.Query)
	return res, err
}

// answer is a host's reply to a call.
type answer struct {
	Data    []byte        `json:"data,omitempty"`
	Index   uint64        `json:"index,omitempty"`
	Leader  afloat.HostID `json:"leader,omitempty"`
	Failure failure       `json:"failure,omitempty"`
	Message string        `json:"message,omitempty"`
	// Edition is the host's [Client.edition]. A host of version 0.1.0 sends none.
	Edition uint32 `json:"edition,omitempty"`
	// DiskFull means that a write was refused because its group has no room. It is no code of its own, because earlier
	// clients would take that for an unknown outcome.
	DiskFull bool `json:"disk_full,omitempty"`
}

// failure is the code under which an error travels to a client. It distinguishes only the errors that a client handles
// differently.
type failure string

const (
	invalid failure = "invalid"
	denied  failure = "denied" // The admin port has refused the caller. No host answers with it.
	failed  failure = "failed" // The state machine has failed a query.
)

// cause links a failure code to the error that it stands for, and to what a client does about it.
type cause struct {
	failure failure
	is      error
	verdict dispatch.Verdict
}

// causes is searched in order, and the first match wins. The refusal of a write with a request id also matches
// ErrUnknown, because an earlier attempt may have run. But the client tracks its earlier attempts itself, so refusals
// are listed first.
var causes = []cause{
	{invalid, afloat.ErrInvalid, dispatch.Invalid},
	{denied, errors.Join(afloat.ErrInvalid, fleet.ErrDenied), dispatch.Invalid},
	{"id_reused", afloat.ErrIDReused, dispatch.Failed},
	{"level", afloat.ErrLevel, dispatch.Failed},
	{"result_lost", afloat.ErrResultLost, dispatch.Answered},
	{"too_old", afloat.ErrTooOld, dispatch.TooOld},
	{"busy", afloat.ErrBusy, dispatch.Busy},
	{"refused", afloat.ErrNoReplica, dispatch.Misrouted},
	{"unavailable", afloat.ErrRefused, dispatch.Unavailable},
	{"unknown", afloat.ErrUnknown, dispatch.Unknown},
}

func (a *answer) fail(c *call, err error) {
	if a.Failure, a.Message = failed, err.Error(); c.Write != nil {
		a.DiskFull = errors.Is(err, afloat.ErrDiskFull)
		err = errors.Join(err, afloat.ErrUnknown) // Only an error that says so means that a write had no effect.
	}
	for _, cause := range causes {
		if errors.Is(err, cause.is) {
			a.Failure = cause.failure
			return
		}
	}
}

// hostError is an error that a host has answered with.
type hostError struct {
	message string
	cause
}

func (e *hostError) Error() string { return e.message }

// Is matches the error that the failure stands for, but never ErrUnknown. Only the dispatcher, which knows of all
// attempts, decides whether the outcome is unknown.
func (e *hostError) Is(target error) bool {
	return target != afloat.ErrUnknown && errors.Is(e.is, target)
}

func (a *answer) err() error {
	if a.Failure == "" {
		return nil
	} else if a.DiskFull {
		return &hostError{a.Message, cause{a.Failure, afloat.ErrDiskFull, dispatch.Failed}}
	}
	for _, cause := range causes {
		if cause.failure == a.Failure {
			return &hostError{a.Message, cause}
		}
	}
	if a.Failure == failed {
		return &hostError{a.Message, cause{verdict: dispatch.FailedHere}}
	}
	return &hostError{a.Message, cause{verdict: dispatch.Unknown}} // A later build may know more failures.
}

// Serve makes a host answer other processes' clients on its admin port, and returns the host's own client. Call it once
// on every host. Hosts and operators can then write and read the application's groups.
//
// admit, unless nil, checks their commands for the kind that the fleet was bootstrapped with. A command for which it
// returns an error is refused with [afloat.ErrInvalid], and never reaches the log.
func Serve(agent *fleet.Agent, admit func(command []byte) error) *Client {
	if admit == nil {
		return ServeClients(agent, nil, nil)
	}
	return ServeClients(agent, func(write *afloat.Request) error { return admit(write.Command) }, nil)
}

// Admit checks a write from another process before it is proposed, and may raise its Level. If it returns an error,
// the write is refused with [afloat.ErrInvalid], or with [afloat.ErrLevel] if it needs a level that this build lacks.
type Admit func(write *afloat.Request) error

// Permit authorises a call that is made with a client's or a consumer's certificate, and returns an error to refuse it.
// The call is write, or query if write is nil.
type Permit func(ctx context.Context, caller certs.Identity, write *afloat.Request, query []byte) error

// ServeClients is [Serve], but also answers clients and consumers, for the groups of the kind that the fleet was
// bootstrapped with. A call that permit refuses with [fleet.ErrDenied] fails with that error, and is logged. After any
// other error, the client tries again.
func ServeClients(agent *fleet.Agent, admit Admit, permit Permit) *Client {
	c, who := newClient(agent.Client(), agent), fleet.HostsToo
	if c.SetZone(agent.Self().Zone); permit != nil {
		who = fleet.HostsAndClients
	}
	agent.Mount("POST "+endpoint, who, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var a answer
		var call call
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 2*afloat.MaxCommandBytes)).Decode(&call); err != nil {
			a.fail(&call, unreadable(err))
		} else if err := c.permitted(r.Context(), agent.Caller(r), &call, permit); errors.Is(err, fleet.ErrDenied) {
			agent.Refuse(w, err)
			return
		} else if err != nil {
			a.fail(&call, fmt.Errorf("%s: %w", err.Error(), afloat.ErrUnavailable))
		} else {
			a = c.answer(r.Context(), &call, admit)
		}
		a.Edition = c.edition()
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(a) // It fails only if the caller has gone away.
	}))
	return c
}

// unreadable returns the refusal of a call that could not be decoded. One that has only broken off is worth a retry.
func unreadable(err error) error {
	if _, ofNetwork := errors.AsType[net.Error](err); ofNetwork || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%s: %w", err.Error(), afloat.ErrUnavailable)
	}
	return fmt.Errorf("%s: %w", err.Error(), afloat.ErrInvalid)
}

func (c *Client) permitted(ctx context.Context, caller certs.Identity, call *call, permit Permit) error {
	switch dir := c.knownDirectory(); {
	case caller.Role == certs.Operator || caller.Role == certs.Host || call.Group == 0: // A ping names no group.
		return nil
	case dir == nil || call.Group > afloat.GroupID(len(dir.Groups)):
		return afloat.ErrNoReplica
	case dir.KindOf(call.Group) != dir.Kind:
		return fmt.Errorf("%w: group %d is not the service's", fleet.ErrDenied, call.Group)
	case call.Probe && call.Write == nil:
		return nil
	}
	return permit(ctx, caller, call.Write, call.Query)
}

// answer runs a call on this host. It refuses calls to the fleet directory's group, which has its own rules for who may
// write. admit may be nil.
func (c *Client) answer(ctx context.Context, call *call, admit Admit) (a answer) {
	var err error
	switch dir := c.knownDirectory(); {
	case dir == nil:
		err = c.notFounded()
	case call.Group < 1 || call.Group > afloat.GroupID(len(dir.Groups)):
		err = afloat.ErrNoReplica
	case call.Write != nil && admit != nil && dir.KindOf(call.Group) == dir.Kind:
		if err = admit(call.Write); err != nil {
			err = c.refusal(ctx, dir.Kind, call.Write.Level, err)
		}
	}
	if err == nil {
		var res afloat.Result
		g := c.agent.Host().Group(call.Group)
		res, err = call.run(ctx, g)
		a = answer{Data: res.Data, Index: res.Index, Leader: g.Leader()}
	}
	if err != nil {
		a.fail(call, err)
	}
	return a
}

// refusal returns the error for a write that was not admitted. A build cannot judge a write of a later level.
func (c *Client) refusal(ctx context.Context, kind string, level uint16, why error) error {
	if level > 1 {
		st, err := c.agent.Host().Status(ctx)
		if err != nil {
			return fmt.Errorf("%s: %w", err.Error(), afloat.ErrUnavailable)
		} else if supported := st.Supports[kind].App; level > supported {
			return fmt.Errorf("the write needs application level %d, and this host's build supports %d: %w", level, supported, afloat.ErrLevel)
		}
	}
	return fmt.Errorf("%w: %w", why, afloat.ErrInvalid)
}
