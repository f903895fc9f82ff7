package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/jsonfile"
	"github.com/afloat-raft/afloat/kv"
	"github.com/afloat-raft/afloat/kv/password"
)

// hostSettings are the flags of `afloat host`.
type hostSettings struct {
	unmarkedWrites unmarkedWrites
	config         afloat.Config
	// self and cluster hold what flags say, which overrides the cluster file.
	self        fleet.Host
	cluster     fleet.Cluster
	clusterFile string
	configFile  string
	join        []string

	listenClient, listenAdmin string
	passwordFile              string
	dialect                   int
	pacing, openMetrics       bool
	drainTimeout              time.Duration
	spare                     bool
	repairAfter               time.Duration
	logLevel                  slog.Level
	faults                    faultHooks

	// passwords watches passwordFile, once doorOptions has been called. It is nil if no such file is given.
	passwords *password.File
}

func hostCommand() *cobra.Command {
	var s hostSettings
	var check bool
	cmd := &cobra.Command{
		Use:   "host",
		Short: "Run one host; its subcommands add, drain and retire hosts",
		Long: `Runs one host of the reference service: its replicas, the Redis protocol for
clients, and the admin API for operators.

The founding hosts all take the same --cluster file, which gives their addresses.
On empty folders they wait until ` + "`afloat init`" + ` founds the cluster.
A later host takes --join, and its own addresses as flags. It is given its share
some minutes after its store is accepted. Any flag can also come from the --config
file, a JSON object such as {"id": 3, "keep-log": "8MiB"}.

On SIGTERM the host hands over its groups, answers the requests that it has read,
and exits. It serves on after SIGHUP, and whatever happens to its log's reader.
It listens beyond loopback only with certificates, or with --insecure.`,
		Example: `  afloat host --cluster cluster.json --id 3 --data /var/lib/afloat/store
  afloat host --id 11 --cluster-name pay --zone a --data /var/lib/afloat/store --certs /etc/afloat/certs \
      --join 10.0.0.1:7201 --raft 10.0.0.11:7101 --client 10.0.0.11:7001 --admin 10.0.0.11:7201`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := setFlagsFrom(s.configFile, cmd.Flags()); err != nil {
				return err
			}
			if check {
				return s.check(cmd.Context())
			}
			s.config.Logger = runAsDaemon(cmd, s.logLevel)
			return serveAcrossMounts(cmd.Context(), s)
		},
	}
	cmd.Flags().StringVar(&s.configFile, "config", "", "JSON `file` of flags; the command line overrides it")
	cmd.Flags().BoolVar(&check, "check", false, "only check the flags and the files that they name, beside a running host if need be")
	s.declare(cmd.Flags())
	cmd.AddCommand(hostSubcommands()...)
	return cmd
}

func (s *hostSettings) declare(f *pflag.FlagSet) {
	f.SortFlags = false
	f.Uint64Var((*uint64)(&s.config.ID), "id", 0, "this host's `id`")
	f.StringVar(&s.clusterFile, "cluster", "", "the cluster `file`")
	f.StringSliceVar(&s.join, "join", nil, "admin `addresses` of running hosts, for a host that the cluster file does not list")
	f.StringVar(&s.cluster.Name, "cluster-name", "", "the cluster's `name` (default: from the cluster file, the certificate or the hosts of --join)")
	f.TextVar(&s.config.ClusterID, "cluster-id", afloat.ClusterID(0), "`id` of the only cluster that it may join, for an empty host beside imported stores; not for afloat restore")
	f.StringVar(&s.self.Zone, "zone", "", "`name` of what fails together with this host")
	// --spare keeps a whole host free for a repair, and does not affect speed. It is off by default because a host is
	// usually added to take load. Use it for one host in each zone, and for a host that is to replace another. See
	// journal/design/self-healing.md.
	f.BoolVar(&s.spare, "spare", false, "while this host holds nothing, keep it for a repair, and give it no share unasked")
	f.StringVar(&s.self.Data, "data", "", "`folder` for the store")
	f.StringVar(&s.config.RuntimeDir, "runtime-dir", "", "`folder` on a tmpfs that outlives the process and does not hold the store (default: /dev/shm)")
	// --anchor-dir makes a reboot no worse than a restart, and exposes any old disk. It is off by default because it
	// needs such a folder, and a second sync for each write. Use it on hosts that have one. See
	// journal/design/anchor.md.
	f.StringVar(&s.config.AnchorDir, "anchor-dir", "", "durable `folder` that is never restored with the store or the machine; the host then counts at once after a reboot")

	f.StringVar(&s.self.Raft, "raft", "", "`address` that peers dial")
	f.StringVar(&s.self.Client, "client", "", "`address` that clients dial")
	f.StringVar(&s.self.Admin, "admin", "", "`address` that operators dial")
	f.StringVar(&s.config.Listen, "listen-raft", "", "`address` to listen on, if not the one that peers dial")
	f.StringVar(&s.listenClient, "listen-client", "", "`address` to listen on, if not the one that clients dial")
	f.StringVar(&s.listenAdmin, "listen-admin", "", "`address` to listen on, if not the one that operators dial")

	f.StringVar(&s.cluster.Certs, "certs", "", "this host's `folder` host-N from afloat certs, or the one that holds it; turns on TLS on every port")
	f.StringVar(&s.passwordFile, "password-file", "", "`file` with the password for AUTH, and FILE.next with a second; both are read every second. Without one, clients need a certificate")
	s.unmarkedWrites.declare(f)
	// --insecure saves setting up certificates, and 1.4 µs of CPU a write. It is off by default because anyone who
	// reaches a port can then change any group. Use it on a network that nobody else can reach. See
	// journal/testing/lab-program.md.
	f.BoolVar(&s.cluster.Insecure, "insecure", false, "allow listening beyond loopback without certificates")
	// --open-metrics saves giving a scraper a viewer's certificate, and does not affect speed. It is off by default
	// because anyone who reaches the admin port can then read the metrics. Use it for a scraper that cannot present a
	// certificate. See journal/bugs/service/service-13-a-key-for-scrapers.md.
	f.BoolVar(&s.openMetrics, "open-metrics", false, "serve /metrics to callers that have no certificate")

	f.IntVar(&s.dialect, "dialect", 0, "speak no wire dialect above this `version`")
	f.Var((*byteSize)(&s.config.KeepLogBytes), "keep-log", "newest log that each replica keeps for its followers (default: a share of 1GiB)")
	f.BoolVar(&s.pacing, "pacing", true, "make copies, snapshots and compaction yield to the log")
	f.Var((*byteSize)(&s.config.Budget.MinBytesPerSecond), "pacing-floor", "bytes a second that they get even so, which bounds a migration's time (default: 8MiB)")
	f.DurationVar(&s.config.ScrubInterval, "scrub-interval", 24*time.Hour, "how often all that is stored is read back, to find damage early; negative for never")
	f.BoolVar(&s.config.PreferLeading, "prefer-leading", false, "keep and draw leaderships however far this host is from their quorums")
	// --trust-disk saves waiting for every voter, or for an operator to declare the disks current, after reboots; that
	// was not measured. It is off by default because an old disk can then lose writes. Use it for disks that can never
	// be restored, copied or mounted wrongly. See journal/design/old-and-empty-disks.md.
	f.BoolVar(&s.config.TrustDisk, "trust-disk", false, "believe the disk after a reboot, as plain Raft does; an old disk can then lose writes")
	f.DurationVar(&s.config.ElectionTimeout, "election-timeout", time.Second, "how long a silent leader is waited for; two hosts that differ go by the longer")
	f.DurationVar(&s.drainTimeout, "drain-timeout", 15*time.Second, "how long a stop waits for followers to take over")
	f.DurationVar(&s.repairAfter, "repair-after", fleet.DefaultRepairAfter, "how long until a dead host's replicas are made again, or an empty host gets its share; 0 for never")
	f.IntVar(&s.config.Shards, "shards", 0, "goroutines that share the groups (default: by GOMAXPROCS)")
	f.TextVar(&s.logLevel, "log-level", slog.LevelInfo, "debug, info, warn or error")
	s.faults.declare(f)
	readInDecimal(f) // a supervised proxy parses these flags too, outside any command
}

// setFlagsFrom reads a JSON object of flags, and sets those that the command line did not.
func setFlagsFrom(file string, flags *pflag.FlagSet) error {
	if file == "" {
		return nil
	}
	data, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	var values map[string]json.RawMessage
	lines, err := jsonfile.Decode(data, &values)
	if err != nil {
		return fmt.Errorf("%s is not a JSON object of flags: %w", file, err)
	}
	for name, raw := range values {
		if flags.Changed(name) || flags.Lookup(name) == nil && flags.ParseErrorsAllowlist.UnknownFlags {
			continue
		}
		if string(raw) == "null" {
			return fmt.Errorf("%s: %q is null; give it a value, or leave it out", file, name)
		}
		text, list := string(raw), []string(nil) // a number or a boolean is its own text
		if json.Unmarshal(raw, &text) != nil && json.Unmarshal(raw, &list) == nil {
			text = strings.Join(list, ",")
		}
		if err := flags.Set(name, text); err != nil {
			return fmt.Errorf("%s: %w; see `afloat host --help`", file, lines.At("/"+name, err))
		}
	}
	return nil
}

// resolveAddresses merges the cluster file into the flags.
func (s *hostSettings) resolveAddresses() error {
	if s.config.ID == 0 || (s.clusterFile == "" && len(s.join) == 0) {
		return errors.New("a host needs --id, and --cluster or --join; see `afloat host --help`")
	}
	if s.clusterFile != "" {
		file, err := fleet.LoadCluster(s.clusterFile)
		if err != nil {
			return err
		}
		file.Name, file.Certs = cmp.Or(s.cluster.Name, file.Name), cmp.Or(s.cluster.Certs, file.Certs)
		file.Insecure = file.Insecure || s.cluster.Insecure
		s.cluster = file
	}
	listed, _ := s.cluster.Host(s.config.ID)
	s.self = fleet.Host{
		ID: s.config.ID, Zone: cmp.Or(s.self.Zone, listed.Zone), Data: cmp.Or(s.self.Data, listed.Data),
		Raft: cmp.Or(s.self.Raft, listed.Raft), Client: cmp.Or(s.self.Client, listed.Client), Admin: cmp.Or(s.self.Admin, listed.Admin),
	}
	for _, need := range [][2]string{{"data", s.self.Data}, {"raft", s.self.Raft}, {"client", s.self.Client}, {"admin", s.self.Admin}} {
		if need[1] == "" {
			return fmt.Errorf("host %d needs --%s, or a cluster file that gives its %[2]q", s.config.ID, need[0])
		}
	}
	s.listenClient = cmp.Or(s.listenClient, s.self.Client)
	return nil
}

// resolve completes the host's configuration.
func (s *hostSettings) resolve() (err error) {
	if err := s.resolveAddresses(); err != nil {
		return err
	}
	s.config.Dir, s.config.Advertise, s.config.Listen = s.self.Data, s.self.Raft, cmp.Or(s.config.Listen, s.self.Raft)
	s.config.Insecure, s.config.Budget.Off = s.cluster.Insecure, !s.pacing
	s.config.Release = thisRelease()
	if dialects := s.config.Release.Dialects; s.dialect > 0 {
		s.config.Release.Dialects = dialects[:min(s.dialect, len(dialects))] // they are numbered from 1
	}
	if err := checkGroups(s.cluster.Groups); err != nil {
		return err
	}
	return s.faults.attach(&s.config)
}

func checkGroups(groups int) error {
	if groups > kv.Slots {
		return fmt.Errorf("the service has %d slots, so it cannot use %d groups", kv.Slots, groups)
	}
	return nil
}
