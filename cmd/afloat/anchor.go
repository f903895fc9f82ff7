package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/anchorurl"
)

// startWithAnchor is fleet.Start, but waits until the anchor is available. To exit instead would have a supervisor
// blame the release, and would have Kubernetes wait up to five minutes before the next try.
func startWithAnchor(ctx context.Context, c afloat.Config, o fleet.Options) (*fleet.Agent, error) {
	for {
		agent, err := fleet.Start(c, o)
		if !errors.Is(err, afloat.ErrAnchorUnavailable) {
			return agent, err
		}
		c.Logger.Warn("waiting for the anchor", "host", c.ID, "err", err)
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(time.Second):
		}
	}
}

func unanchorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "unanchor --data DIR (--anchor URL | --lost)",
		Short: "Free a store from its anchor, so that it starts with none or with another",
		Long: `The anchor judges the disk once more, and what it proves passes to the mark in the
runtime folder. So start the host before its machine reboots.

If the anchor is gone for good, or was emptied while the host was stopped, use --lost.
The replicas are then unproven until their groups confirm them, so do it on a minority
of each group at a time, and wait until the fleet is healthy.`,
		Example: "  afloat store unanchor --data /var/lib/afloat/store --anchor etcd://10.0.1.1:2379/afloat",
	}
	url := cmd.Flags().String("anchor", "", "the `URL` that the host was given")
	// Lets a store start again without its anchor; there is no gain to measure. Off because nothing then shows that the
	// disk is current. For an anchor that is gone, or has lost the store's value. See journal/design/anchor.md.
	lost := cmd.Flags().Bool("lost", false, "do it without the anchor, and leave the replicas unproven")
	return offline(cmd, func(c afloat.Config) (err error) {
		if *lost == (*url != "") {
			return errors.New("give either --anchor or --lost; nothing was changed")
		}
		if err := actAsOwner(c.Dir); err != nil {
			return err
		}
		if c.Anchor, err = anchorurl.Open(*url); err != nil {
			return err
		}
		if err := afloat.UnanchorStore(c); err != nil {
			return err
		}
		cmd.Println("The store has no anchor. Start the host without --anchor, or with the new one.")
		return nil
	})
}
