package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

// unmarkedWrites is the value of --unmarked-writes, or empty if that was not given. An unmarked write is one that its
// client might send twice.
type unmarkedWrites string

// declare adds --unmarked-writes. The value "allow" saves wrapping the client libraries, and gains no speed. It is off
// by default because a write that a library resends is then applied twice. Use it while the clients are being wrapped.
// See journal/design/marked-writes.md.
func (u *unmarkedWrites) declare(f *pflag.FlagSet) {
	f.StringVar((*string)(u), "unmarked-writes", "", "refuse or allow writes that a client might send twice (default: $"+local.UnmarkedWritesEnv+", or refuse)")
}

func (u *unmarkedWrites) value() string {
	return cmp.Or(string(*u), os.Getenv(local.UnmarkedWritesEnv))
}

func (u *unmarkedWrites) allowed() (bool, error) {
	if value := u.value(); value != "" && value != "refuse" && value != "allow" {
		return false, fmt.Errorf("--unmarked-writes and $%s take refuse or allow, not %q", local.UnmarkedWritesEnv, value)
	}
	return u.value() == "allow", nil
}

// startsDoors adds --unmarked-writes to a command that starts proxies as other processes. They inherit the value
// through the environment.
func startsDoors(cmd *cobra.Command) *cobra.Command {
	var u unmarkedWrites
	u.declare(cmd.Flags())
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		_, err := u.allowed()
		if err == nil && u != "" {
			err = os.Setenv(local.UnmarkedWritesEnv, string(u))
		}
		if err != nil {
			return err
		}
		return run(cmd, args)
	}
	return cmd
}

const strictDoorsWarning = "warning: unlike those of 4e5f285d, this build's doors refuse with UNSAFE the writes of Redis clients that are not wrapped. " +
	"A door inside a host changes with it, and any other when it is upgraded. Wrap the clients first (docs/reference/redis.md), " +
	"or set " + local.UnmarkedWritesEnv + "=allow for hosts and doors; `afloat status` then lists those that are left."

// printUnmarkedWriters adds the clients that have sent writes that might be applied twice to the summary of status.
func printUnmarkedWriters(w io.Writer, clients []fleet.UnsafeClient) {
	const shown = 10
	if len(clients) == 0 {
		return
	}
	fmt.Fprintln(w, "Unmarked\tthese clients' writes get UNSAFE, or would without --unmarked-writes allow; see docs/reference/redis.md")
	for _, c := range clients[:min(len(clients), shown)] {
		fmt.Fprintf(w, "\t    %s with %s, last %v ago\n", c.Machine, cmp.Or(c.Library, "redis-cli or a library that gives no name"), max(0, time.Since(c.Last).Round(time.Second)))
	}
	if len(clients) > shown {
		fmt.Fprintf(w, "\t    and %d more, which --json has\n", len(clients)-shown)
	}
}
