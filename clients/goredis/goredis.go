// Package goredis makes a client of go-redis 9 safe to use with Afloat's Redis proxy (kv.Door): none of its writes is
// ever sent twice.
//
//	rdb := goredis.Wrap(redis.NewClient(options)) // or redis.NewClusterClient
//
// go-redis encodes a command anew for each attempt, however it retries. The wrapper lets only the first encoding
// succeed. It also marks the command's name, so that the proxy knows it for a first attempt. See
// docs/reference/redis.md.
package goredis

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/redis/go-redis/v9"
)

// ErrUnknown says that a command was sent and got no reply. A write may or may not be applied.
var ErrUnknown = errors.New("UNKNOWN the command was sent once, and its reply was lost")

// Wrap installs the wrapper's hooks on a client, and returns that client. The client must not have sent a command yet.
// Add the application's own hooks first.
//
// Wrap turns off a cluster client's reads from replicas, and the full duplex of AutoPipeline, whose other options must
// be in the client's AutoPipelineOptions. It panics for a client that spreads keys over servers by itself, such as a
// [redis.Ring]. Unless ContextTimeoutEnabled is set, ReadTimeout and WriteTimeout limit each silence, and not a whole
// pipeline.
//
// The wrapper changes a command's first argument while the command runs. So concurrent calls of Do must not share one
// slice.
func Wrap[C interface{ AddHook(redis.Hook) }](client C) C {
	dialing := sockets{patient: !setOptions(client)}
	client.AddHook(hook{})
	client.AddHook(dialing)
	if cluster, ok := any(client).(interface{ OnNewNode(func(*redis.Client)) }); ok {
		cluster.OnNewNode(func(node *redis.Client) { node.AddHook(dialing) })
	}
	return client
}

// A first attempt is marked by writing one letter of the command's name in lower case. These are that letter's
// positions. leads says that all earlier commands on the connection have been answered, and follows is for the later
// commands of a pipeline.
const leads, follows = 1, 2

// name replaces the name in a command's arguments, so that the wrapper runs each time go-redis encodes the command.
type name struct {
	argument   any // that it replaces
	given      string
	mark       int
	once, sent bool
}

func (n *name) String() string { return n.given }

func (n *name) MarshalBinary() ([]byte, error) {
	if n.once && n.sent {
		return nil, ErrUnknown
	}
	n.sent = true
	marked := []byte(n.given)
	for i, letter := range marked {
		if 'a' <= letter && letter <= 'z' && i != n.mark {
			marked[i] -= 'a' - 'A'
		} else if 'A' <= letter && letter <= 'Z' && i == n.mark {
			marked[i] += 'a' - 'A'
		}
	}
	return marked, nil
}

func nameOf(cmd redis.Cmder) string {
	if args := cmd.Args(); len(args) > 0 {
		switch given := args[0].(type) {
		case string:
			return given
		case []byte:
			return string(given)
		}
	}
	return ""
}

// mayWrite reports whether a command is not known to leave every key as it is.
func mayWrite(cmd redis.Cmder) bool {
	switch strings.ToLower(nameOf(cmd)) {
	case "get", "asking", "auth", "client", "cluster", "command", "echo", "hello", "info", "ping", "quit", "readonly", "readwrite", "select":
		return false
	}
	return true
}

// send marks some commands, calls run to send them, and then restores their names. run sends them on a connection that
// no other caller is using.
func send(cmds []redis.Cmder, run func() error) error {
	// A read that is pipelined with a write is not resent either, since the second attempt could see that write.
	writes := slices.ContainsFunc(cmds, mayWrite)
	once := writes && (len(cmds) > 1 || !strings.EqualFold(nameOf(cmds[0]), "once"))
	names, mark := make([]name, len(cmds)), leads
	for i, cmd := range cmds {
		if names[i] = (name{given: nameOf(cmd), mark: mark, once: once}); names[i].given != "" {
			names[i].argument, cmd.Args()[0] = cmd.Args()[0], &names[i]
		}
		mark = follows
	}
	err, lost := run(), false
	for i, n := range names {
		if n.given != "" {
			cmds[i].Args()[0] = n.argument
		}
		if writes && n.sent && err != nil {
			// After a failure, the cluster client overwrites the results that had arrived, except nil and errors. If
			// those were kept after a lost reply, their commands would seem to have run after a failed one.
			if cmds[i].SetErr(inDoubt(cmds[i].Err())); errors.Is(cmds[i].Err(), ErrUnknown) {
				lost = true
			} else if lost {
				cmds[i].SetErr(ErrUnknown)
			}
			err = inDoubt(err)
		} else if n.given != "" && !n.sent && cmds[i].Err() == nil {
			cmds[i].SetErr(err) // Old versions leave a pipeline's commands without an error if they cannot connect.
		}
	}
	return err
}

// inDoubt wraps an error in ErrUnknown, unless it is the proxy's reply to the command itself. An error from setting up
// a connection is wrapped too, since it comes from a retry after an attempt was lost.
func inDoubt(err error) error {
	var reply redis.Error
	if err == nil || errors.Is(err, ErrUnknown) ||
		errors.As(err, &reply) && !redis.HasErrorPrefix(err, "WRONGPASS") && !redis.HasErrorPrefix(err, "max number of clients") {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnknown, err)
}

type hook struct{}

func (hook) DialHook(next redis.DialHook) redis.DialHook { return next }

func (hook) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, cmd redis.Cmder) error {
		return send([]redis.Cmder{cmd}, func() error { return next(ctx, cmd) })
	}
}

func (hook) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, cmds []redis.Cmder) error {
		return send(cmds, func() error { return next(ctx, cmds) })
	}
}
