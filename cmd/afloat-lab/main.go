// Command afloat-lab tries to make Afloat violate its guarantees, in a simulator and with real processes. It is a
// separate program so that the programs which serve users contain no simulated disk, and no way to turn syncs off.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/internal/buildinfo"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends a command that is slow to notice the first
	if err := rootCommand().ExecuteContext(ctx); err != nil {
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "afloat-lab",
		Short: "Try to make Afloat break its promises",
		Example: `  afloat-lab sim --seeds 10000
  afloat-lab torture --for 5m`,
		Version:      buildinfo.Name(),
		SilenceUsage: true,
	}
	root.SetOut(os.Stdout)
	root.AddCommand(simCommand(), tortureCommand())
	return root
}
