package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
)

// operator is what a command needs to work on a running fleet.
type operator struct {
	*fleet.Client
	cluster fleet.Cluster
	cmd     *cobra.Command
	out     io.Writer
}

// operate gives cmd the flags by which it finds the fleet, and makes run its body.
func operate(cmd *cobra.Command, run func(ctx context.Context, op operator) error) *cobra.Command {
	var flags clusterFlags
	flags.declare(cmd)
	timeout := cmd.Flags().Duration("timeout", 0, "give up after this long; running the command again goes on from there")
	if cmd.Flags().Lookup("patience") == nil {
		cmd.Flags().Duration("patience", 30*time.Second, "give up on a fault that lasts this long, and on work that stands still for ten times as long")
	}
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cluster, err := flags.load()
		if err != nil {
			return err
		}
		patience, _ := cmd.Flags().GetDuration("patience")
		onWait := func(why error) { cmd.PrintErrln(time.Now().Format("15:04:05"), "waiting:", why) }
		client, err := fleet.NewClient(cluster, fleet.ClientOptions{Patience: patience, OnWait: onWait})
		if err != nil {
			return err
		}
		defer client.Close()
		ctx := cmd.Context()
		if *timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, *timeout)
			defer cancel()
		}
		err = run(ctx, operator{client, cluster, cmd, cmd.OutOrStdout()})
		if err != nil && ctx.Err() != nil {
			return fmt.Errorf("%w\nThe command was cut short. Run it again to go on", err)
		}
		return err
	}
	return cmd
}

// operateOnHost is operate for a command about the one host that --host names.
func operateOnHost(cmd *cobra.Command, run func(ctx context.Context, op operator, id afloat.HostID) error) *cobra.Command {
	id := hostFlag(cmd)
	return operate(cmd, func(ctx context.Context, op operator) error { return adviseStart(run(ctx, op, *id)) })
}

// adviseStart adds advice to an error that shows that a host is not running.
func adviseStart(err error) error {
	if errors.Is(err, syscall.ECONNREFUSED) {
		return fmt.Errorf("%w\nStart that host, and run this again", err)
	}
	return err
}

// hostAction returns the body of a command that makes one call for a host, and then prints "Host N" and outcome.
func hostAction(call func(*fleet.Client, context.Context, afloat.HostID) error, outcome string) func(context.Context, operator, afloat.HostID) error {
	return func(ctx context.Context, op operator, id afloat.HostID) error {
		return op.conclude(call(op.Client, ctx, id), "Host %d %s.", id, outcome)
	}
}

func hostFlag(cmd *cobra.Command) *afloat.HostID {
	id := cmd.Flags().Uint64("host", 0, "the host's `id`")
	require(cmd, "host")
	return (*afloat.HostID)(id)
}

// hostList is a flag of host ids, such as 3,8.
type hostList []afloat.HostID

func (l *hostList) Type() string { return "hosts" }

func (l *hostList) String() string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint([]afloat.HostID(*l)), "[]"), " ", ",")
}

func (l *hostList) Set(text string) error {
	for word := range strings.SplitSeq(text, ",") {
		id, err := strconv.ParseUint(strings.TrimSpace(word), 10, 64)
		if err != nil || slices.Contains(*l, afloat.HostID(id)) {
			return errors.New("give the ids of different hosts, such as 3,8")
		}
		*l = append(*l, afloat.HostID(id))
	}
	return nil
}

// conclude returns err if it is not nil, and otherwise prints the message of success.
func (op operator) conclude(err error, format string, args ...any) error {
	if err == nil {
		_, err = fmt.Fprintf(op.out, format+"\n", args...)
	}
	return err
}

func (op operator) printEvent(e fleet.Event) {
	fmt.Fprintln(op.out, e.Time.Format("15:04:05"), e)
}

// confirm asks a question, and fails unless the answer is yes. End of input counts as no.
func (op operator) confirm(ctx context.Context, question string) error {
	fmt.Fprintf(op.out, "%s [y/N] ", question)
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(op.cmd.InOrStdin()).ReadString('\n')
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-ctx.Done():
	}
	fmt.Fprintln(op.out)
	return errors.New("not confirmed, so nothing was changed; answer yes, or pass --yes")
}

func isTerminal(stream any) bool {
	f, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(f.Fd()))
}
