package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
)

func superviseCommand() *cobra.Command {
	var o supervise.Options
	var installed []string
	var tied bool
	cmd := &cobra.Command{
		Use:   "supervise [--release NAME=PROGRAM]... [--releases FOLDER] --state FILE -- ARGS...",
		Short: "Run a host, and change its release when a rollout asks",
		Long: `Runs one of the installed releases with ARGS. When a rollout wants another, the
host drains and exits, and the supervisor starts that one. If it does not come
up, or soon crashes, the last one returns. A release that cannot open the store
yields to the next that is listed, so list the oldest first. Nothing but a
release's name ever crosses the network.

Each executable file in the --releases folder is a release too, under the file's
name. A build that is installed there can be rolled to at once, with no restart
of the supervisor. Those come after the listed ones, in the order of their names.

A new host comes up on the release that its fleet is committed to, or on which
the open rollout began, unless --start names another.

If ARGS begin with "host", a door holds the host's client port, so that clients
stay connected while the host restarts. The door runs the supervisor's program.
On SIGHUP it hands over to a fresh process of that file.`,
		Example: `  afloat supervise --release v1=/opt/afloat/afloat-v1 --release v2=/opt/afloat/afloat \
      --releases /opt/afloat/releases --state /var/lib/afloat/release -- host --config /etc/afloat/host.json`,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if o.Releases, err = parseReleases(installed); err != nil {
				return err
			}
			defer outlastSignals()()
			o.Args, o.Logger = args, runAsDaemon(cmd, slog.LevelInfo)
			ctx, stop := tiedContext(cmd, tied)
			defer stop()
			if len(args) > 0 && args[0] == "host" {
				door := &supervisedDoor{hostArgs: args[1:], stateFile: o.StateFile, tied: tied, log: o.Logger}
				defer door.close()
				defer door.upgradeOnHangup()()
				o.Prepare = door.prepare
			}
			return supervise.Run(ctx, o)
		},
	}
	f := cmd.Flags()
	f.StringArrayVar(&installed, "release", nil, "an installed release, as `NAME=PROGRAM`; the first runs until another is chosen")
	f.StringVar(&o.Folder, "releases", "", "`folder` of more releases, each under its file's name; it may change at any time")
	f.StringVar(&o.StateFile, "state", "", "`file` that remembers the release")
	f.StringVar(&o.Start, "start", "", "begin with this `release`, not the remembered one")
	f.StringVar(&o.PIDFile, "pidfile", "", "`file` for the host's process id")
	f.BoolVar(&o.Revive, "revive", true, "start the host again when it dies")
	// --tied leaves no host behind when its parent dies, and does not affect speed. It is off by default because a host
	// must outlive the command that started it. Use it in tests and the demo. See journal/testing/local-processes.md.
	f.BoolVar(&tied, "tied", false, "stop when standard input closes, so as not to outlive a parent")
	f.DurationVar(&o.UpTimeout, "up-timeout", 2*time.Minute, "how long a new release is on trial, to come up and not crash")
	f.DurationVar(&o.StopTimeout, "stop-timeout", time.Minute, "how long a host has to drain before it is killed")
	require(cmd, "state")
	cmd.MarkFlagsOneRequired("release", "releases")
	return cmd
}

// tiedContext returns the command's context. If tied, that also ends when standard input closes.
func tiedContext(cmd *cobra.Command, tied bool) (context.Context, context.CancelFunc) {
	ctx, stop := context.WithCancel(cmd.Context())
	if tied {
		go func() {
			_, _ = io.Copy(io.Discard, cmd.InOrStdin())
			stop()
		}()
	}
	return ctx, stop
}

func parseReleases(pairs []string) ([]supervise.Release, error) {
	var releases []supervise.Release
	for _, pair := range pairs {
		name, path, _ := strings.Cut(pair, "=")
		if !fleet.ValidProgramName(name) || path == "" {
			return nil, fmt.Errorf("%q does not name a release and its program; write it like v2=/opt/afloat/afloat", pair)
		}
		releases = append(releases, supervise.Release{Name: name, Path: path})
	}
	return releases, nil
}

// outlastSignals ignores further SIGTERMs, so that a second one does not interrupt the transfer of the host's
// leaderships. A host gets one from whoever stops its process group, and another from its supervisor.
func outlastSignals() (undo func()) {
	ignored := make(chan os.Signal, 1)
	signal.Notify(ignored, syscall.SIGTERM)
	return func() { signal.Stop(ignored) }
}
