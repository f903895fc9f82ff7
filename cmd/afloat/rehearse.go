package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/rehearsal"
)

func rehearseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rehearse",
		Short: "Try the application's next level on live traffic, while there is still a way back",
		Long: `Followers fork the states of the busiest groups into processes of their own, and run the
live log through them at the live level and at the next. Nothing of a fork reaches a
client. The report says what the next level changes, and which commands it has not seen.
An idle fleet's forks run the last commands in their groups' logs again.
The command fails if a fork panics, fails, hangs, breaks an invariant, or disagrees with
another. It works as soon as a host on the new build has passed its probation.`,
		Example: "  afloat rollout rehearse --cluster cluster.json --groups 10% --for 10m",
	}
	var o rehearsal.Options
	f, asJSON := cmd.Flags(), jsonFlag(cmd)
	f.Var((*share)(&o.Share), "groups", "fork this `share` of the groups (default 5%, and at least eight)")
	f.DurationVar(&o.For, "for", 0, "run the forks for this long (default: until they have seen 1,000 steps, within 1 to 5 s)")
	f.Var((*byteSize)(&o.MaxBytes), "max-bytes", "give one host's forks at most this `size` of state and log, or four times that if the state is on disk (default 256MiB)")
	return operate(cmd, func(ctx context.Context, op operator) error {
		report, err := op.Rehearse(ctx, o)
		switch {
		case err != nil && report.Err() == nil && len(report.Rules) == 0:
		case *asJSON:
			if err := printJSON(op.out, report); err != nil {
				return err
			}
		default:
			fmt.Fprint(op.out, report)
		}
		return err
	})
}

// share is a flag for a percentage, which it keeps as a number from 0 to 1.
type share float64

func (s *share) Type() string { return "share" }

func (s *share) String() string {
	if *s == 0 {
		return ""
	}
	return fmt.Sprintf("%g%%", 100*float64(*s))
}

func (s *share) Set(text string) error {
	number, isPercent := strings.CutSuffix(text, "%")
	percent, err := strconv.ParseFloat(number, 64)
	if err != nil || !isPercent || !(percent > 0 && percent <= 100) {
		return errNoShare
	}
	*s = share(percent / 100)
	return nil
}

var errNoShare = errors.New("give a percentage above 0 and up to 100, with its sign, such as 5%")
