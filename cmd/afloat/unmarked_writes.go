package main

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/afloat-raft/afloat/internal/cli/local"
)

// unmarkedWrites is the value of --unmarked-writes, or empty if that was not given.
type unmarkedWrites string

// Allowing spares wrapping the clients, and gains no speed. It is off because a library that sends a write again then
// has it counted twice. It is for the time in which clients are being wrapped. See journal/design/marked-writes.md.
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

// startsDoors gives the flag to a command whose doors are other processes. Those inherit the choice.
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
