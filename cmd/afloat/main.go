// Command afloat runs a host of the reference service, and operates a fleet of them.
//
// Built with the tag afloat_v1 it is the old release, and otherwise the new one.
// Either can operate a fleet of both. A command that fails exits with status 1,
// after "Error:", the reason and the remedy on standard error.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/internal/buildinfo"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends a command that is slow to notice the first
	root := rootCommand()
	err := root.ExecuteContext(ctx)
	if log, ok := root.ErrOrStderr().(*impatientLog); ok {
		log.await(lastLinesPatience)
	}
	if err != nil {
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "afloat",
		Short: "Raft groups that can be rebuilt while they carry traffic",
		Long: `Afloat runs many Raft groups on a fleet of hosts, and moves that fleet to a new
binary, wire dialect and storage backend while it serves, or back again.`,
		Example: `  afloat demo
  afloat local up --dir /tmp/fleet --release v1
  redis-cli -p 7001 --user no-resend -a any SET greeting hello
  afloat rollout forward --cluster /tmp/fleet/cluster.json`,
		Version:      thisRelease().Name + ", build " + buildinfo.Name(),
		SilenceUsage: true,
	}
	root.SetOut(os.Stdout)
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	section := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, c := range commands {
			c.GroupID = title
			root.AddCommand(c)
		}
	}
	section("Try it", demoCommand(), localCommand())
	section("Run a host", hostCommand(), startsDoors(superviseCommand()), doorCommand(), certsCommand(), storeCommand())
	section("Operate a fleet", initCommand(), statusCommand(), consoleCommand(), rolloutCommand(), switchCommand(), repairCommand(), rebalanceCommand(), growCommand(),
		fleetBackupCommand(), archiveCommand(), restoreCommand(), standbyCommand(), promoteCommand(), fenceCommand(),
		storageCommand(), groupCommand(), replayCommand(), serveReplayCommand())
	section("Measure", benchCommand())
	root.AddCommand(versionCommand())
	eachCommand(root, func(cmd *cobra.Command) { readInDecimal(cmd.Flags()) })
	return root
}

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print this program's version, release and build",
		Example: "  afloat version",
		Args:    cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			cmd.Printf("Afloat %s, release %s, build %s\n", buildinfo.Version, thisRelease().Name, buildinfo.Name())
		},
	}
}

func eachCommand(cmd *cobra.Command, visit func(*cobra.Command)) {
	visit(cmd)
	for _, sub := range cmd.Commands() {
		eachCommand(sub, visit)
	}
}

// family makes cmd a parent command that only prints its help, and fails on an unknown subcommand.
func family(cmd *cobra.Command, subcommands ...*cobra.Command) *cobra.Command {
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	cmd.AddCommand(subcommands...)
	return cmd
}

func require(cmd *cobra.Command, flags ...string) {
	for _, name := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}

// suggest offers a flag's values to shell completion.
func suggest(cmd *cobra.Command, flag string, values ...string) {
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)))
}

func jsonFlag(cmd *cobra.Command) *bool { return cmd.Flags().Bool("json", false, "print JSON") }

func printJSON(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
