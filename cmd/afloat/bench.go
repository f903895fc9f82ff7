package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/load"
	"github.com/afloat-raft/afloat/kv"
)

// benchSettings are the flags of `afloat bench`.
type benchSettings struct {
	load.Options
	reportSettings
	cluster      clusterFlags
	passwordFile string

	duration     time.Duration
	mix          map[string]int
	sizes        []string
	watch, quiet bool
}

// reportSettings say where a report goes.
type reportSettings struct {
	json      bool
	out, plot string
}

func benchCommand() *cobra.Command {
	var s benchSettings
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Put a fleet under checked load, and measure what a rollout does to it",
		Long: `Sends requests on a schedule that no answer can delay, and counts latency from
when each was due. It checks every answer, and at the end reads back every key
that it wrote. It fails if an answer was wrong, or a request failed.

It watches the fleet, and reports each phase by itself. "Touched" are the writes
to groups with a replica on a host that is being worked on, or is down. "Longest
pause" is the longest that one group had a write waiting and completed none.
"Late" is the generator's own delay, which is part of every latency: if it is
large, run several generators and merge their reports.`,
		Example: `  afloat bench --cluster cluster.json --rate 20000 --for 1m
  afloat bench --cluster cluster.json --for 0 --out a.json --plot a.svg   # until Ctrl-C
  afloat bench --cluster cluster.json --preload --keys 1000000 --sizes 1KiB:99,1MiB:1
  afloat bench merge a.json b.json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return s.run(cmd) },
	}
	s.cluster.declare(cmd)
	s.declare(cmd.Flags())
	cmd.AddCommand(benchMergeCommand())
	return cmd
}

func (s *benchSettings) declare(f *pflag.FlagSet) {
	f.SortFlags = false
	f.StringVar(&s.passwordFile, "password-file", "", "`file` with the password for AUTH")

	f.Float64Var(&s.Rate, "rate", 1000, "`requests` a second")
	f.DurationVar(&s.duration, "for", 30*time.Second, "how long to run; 0 is until Ctrl-C")
	f.StringToIntVar(&s.mix, "mix", nil, "`weights` of the operations (default add=6,balance=1,set=2,get=1)")
	f.StringSliceVar(&s.sizes, "sizes", []string{"256"}, "`sizes` of values, each with an optional weight, as in 100:9,64KiB:1")
	f.IntVar(&s.Keys, "keys", 10_000, "how many values there are, for set and get")
	f.IntVar(&s.Accounts, "accounts", 10_000, "how many accounts there are, for add and balance")
	f.Float64Var(&s.Zipf, "zipf", 0.99, "`skew` in the choice of keys and accounts; 0 is even")
	f.Float64Var(&s.HotShare, "hot-share", 0, "`fraction` of the requests for accounts that go to the hot ones")
	f.IntVar(&s.HotAccounts, "hot-accounts", 10, "how many accounts are hot")
	f.DurationVar(&s.Burst.Every, "burst-every", 0, "period of bursts; 0 is none")
	f.DurationVar(&s.Burst.For, "burst-for", time.Second, "length of a burst")
	f.Float64Var(&s.Burst.Factor, "burst-factor", 3, "what a burst multiplies the rate by")
	f.BoolVar(&s.Preload, "preload", false, "set every key first")
	f.StringVar(&s.Name, "name", "", "`prefix` of the keys, to use an earlier run's again; one generator at a time (default: random)")
	f.Uint64Var(&s.Seed, "seed", 0, "decides the requests and their schedule (default: random)")
	f.DurationVar(&s.Timeout, "request-timeout", 30*time.Second, "how long a request is retried")

	f.BoolVar(&s.watch, "watch", true, "poll the fleet's status, for phases, touched groups and elections")
	f.DurationVar(&s.WatchEvery, "watch-every", 500*time.Millisecond, "time between polls, each of which asks every host")
	// See load.Options.SecondHistograms for what --histograms gains, why it is off and when to use it, and
	// journal/testing/full-size.md.
	f.BoolVar(&s.SecondHistograms, "histograms", false, "keep each second's write latencies in the report, for percentiles of any span")
	f.BoolVar(&s.quiet, "quiet", false, "do not print each second's figures on standard error")
	s.reportSettings.declare(f)
}

func (s *benchSettings) run(cmd *cobra.Command) error {
	ctx := cmd.Context()
	if err := errors.Join(s.parseMix(), s.parseSizes()); err != nil {
		return err
	}
	cluster, err := s.cluster.load()
	if err != nil {
		return err
	}
	client, err := dialService(ctx, cluster, s.passwordFile)
	if err != nil {
		return err
	}
	defer client.Close()
	if s.watch {
		admin, err := fleet.NewClient(cluster, fleet.ClientOptions{})
		if err != nil {
			return err
		}
		defer admin.Close()
		s.Watch = newFleetWatch(admin).look
	}
	if !s.quiet {
		s.OnSecond = func(second load.Second) { fmt.Fprintln(cmd.ErrOrStderr(), second) }
	}
	generator, err := load.Start(ctx, client, s.Options)
	if err != nil {
		return err
	}
	var over <-chan time.Time
	if s.duration > 0 {
		over = time.After(s.duration)
	}
	select {
	case <-over:
	case <-ctx.Done():
	}
	return s.conclude(cmd.OutOrStdout(), generator.Stop(context.WithoutCancel(ctx)))
}

func (s *benchSettings) parseMix() error {
	weights := map[string]*int{"add": &s.Mix.Add, "balance": &s.Mix.Balance, "set": &s.Mix.Set, "get": &s.Mix.Get}
	for name, weight := range s.mix {
		if weights[name] == nil {
			return fmt.Errorf("--mix knows add, balance, set and get, but not %q", name)
		}
		*weights[name] = weight
	}
	return nil
}

func (s *benchSettings) parseSizes() error {
	for _, item := range s.sizes {
		sizeText, weightText, _ := strings.Cut(item, ":")
		var size byteSize
		weight, err := strconv.Atoi(cmp.Or(weightText, "1"))
		if err != nil || size.Set(sizeText) != nil {
			return fmt.Errorf("--sizes takes items such as 256 or 64KiB:3, but not %q", item)
		}
		s.Sizes = append(s.Sizes, load.Size{Bytes: int(size), Weight: weight})
	}
	return nil
}

// dialService connects to the reference service, with the operator's certificate if the cluster has any.
func dialService(ctx context.Context, cluster fleet.Cluster, passwordFile string) (*kv.Client, error) {
	passwords, err := watchPasswords(ctx, passwordFile, nil)
	if err != nil {
		return nil, err
	}
	o := kv.ClientOptions{Addrs: clientAddrs(cluster), Passwords: passwords}
	if cluster.Certs != "" {
		credential, err := certs.Load(fleet.OperatorCerts(cluster.Certs))
		if err != nil {
			return nil, err
		}
		o.TLS = credential.ClientConfig()
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	client, err := kv.Dial(ctx, o)
	if errors.Is(err, kv.ErrAuth) && passwordFile == "" {
		return nil, errors.New("the hosts want a password; name its file with --password-file")
	}
	return client, err
}

func benchMergeCommand() *cobra.Command {
	var s reportSettings
	cmd := &cobra.Command{
		Use:     "merge REPORT...",
		Short:   "Combine the JSON reports of generators that ran side by side",
		Example: "  afloat bench merge a.json b.json --plot both.svg",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			reports := make([]*load.Report, len(files))
			for i, file := range files {
				text, err := os.ReadFile(file)
				if err != nil {
					return err
				}
				reports[i] = new(load.Report)
				if err := json.Unmarshal(text, reports[i]); err != nil || reports[i].Generators == 0 {
					return errors.Join(fmt.Errorf("%s is not a report from `afloat bench --out`", file), err)
				}
			}
			return s.conclude(cmd.OutOrStdout(), load.Merge(reports...))
		},
	}
	s.declare(cmd.Flags())
	return cmd
}

func (s *reportSettings) declare(f *pflag.FlagSet) {
	f.BoolVar(&s.json, "json", false, "print the report as JSON")
	f.StringVar(&s.out, "out", "", "also write the report to this JSON `file`")
	f.StringVar(&s.plot, "plot", "", "draw latency against time in this SVG `file`")
}

// conclude writes the report to each requested output. It returns an error if an answer was wrong or a request failed.
func (s *reportSettings) conclude(stdout io.Writer, report *load.Report) error {
	writeJSON := func(w io.Writer) error { return printJSON(w, report) }
	show := report.WriteText
	if s.json {
		show = writeJSON
	}
	err := errors.Join(show(stdout), saveAs(s.out, writeJSON), saveAs(s.plot, report.WriteSVG), report.Err()) // even after a failure
	if failed := report.Total().Failed; failed > 0 {
		err = errors.Join(err, fmt.Errorf("%d requests failed; the fleet was down, or cannot carry this rate", failed))
	}
	return err
}

func saveAs(file string, write func(io.Writer) error) error {
	if file == "" {
		return nil
	}
	var content bytes.Buffer
	if err := write(&content); err != nil {
		return err
	}
	return os.WriteFile(file, content.Bytes(), 0o644) //nolint:gosec // a report is no secret
}
