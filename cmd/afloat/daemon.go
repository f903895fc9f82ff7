package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/internal/cli/daemon"
)

// becomeDaemon returns the logger of a command that serves. From then on the process outlasts SIGHUP, and whatever happens to the reader of its log.
func becomeDaemon(cmd *cobra.Command, level slog.Level) *slog.Logger {
	daemon.OutlastHangups()
	log := daemon.NewLog(cmd.ErrOrStderr())
	cmd.Root().SetErr(log) // The command's last error must not wait for the reader either.
	return slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: level}))
}

// flushLog gives the log of [becomeDaemon], if there is one, a moment before the process exits.
func flushLog(root *cobra.Command) {
	if log, ok := root.ErrOrStderr().(*daemon.Log); ok {
		log.Flush()
	}
}
