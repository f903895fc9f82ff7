package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/clientport"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
)

// readHostArgs finds a host's addresses and credentials in the arguments of `afloat host`.
// It skips flags that it does not know, since the host may be a later release.
func readHostArgs(args []string) (s hostSettings, err error) {
	flags := pflag.NewFlagSet("host", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	flags.SetOutput(io.Discard)
	flags.StringVar(&s.configFile, "config", "", "")
	s.declare(flags)
	if err = flags.Parse(args); err == nil {
		err = setFlagsFrom(s.configFile, flags)
	}
	if err == nil {
		err = s.resolveAddresses()
	}
	return s, err
}

// supervisedDoorCommand is the hidden command by which a supervisor runs its host's proxy (door). Its arguments must
// not change, since a supervisor may start the proxy of a later build.
func supervisedDoorCommand() *cobra.Command {
	var o clientport.DoorOptions
	var tied bool
	cmd := &cobra.Command{
		Use:     "supervised -- HOST FLAGS...",
		Short:   "Hold a host's client port, for afloat supervise",
		Example: "  afloat door supervised -- --cluster cluster.json --id 3",
		Hidden:  true,
		RunE: func(cmd *cobra.Command, args []string) error {
			defer takeDoorSignals(&o)()
			s, err := readHostArgs(args)
			if err != nil {
				return err
			}
			s.config.Logger = runAsDaemon(cmd, s.logLevel).With("door", s.config.ID)
			if o.Door, _, err = s.doorOptions(cmd.Context()); err != nil {
				return err
			}
			o.Door.Hosts.Addrs = append(clientAddrs(s.cluster), s.self.Client)
			o.Listen, o.Name, o.Attended = s.listenClient, s.doorName(), os.Getenv(local.KeepDoorEnv) == ""
			o.Outdated = func() bool {
				now, err := readHostArgs(args)
				if err != nil {
					return false
				}
				otherPassword := now.passwordFile != s.passwordFile || s.passwords != nil && s.passwords.Outdated()
				return otherPassword || now.unmarkedWrites != s.unmarkedWrites || now.cluster.Certs != s.cluster.Certs || now.self.Client != s.self.Client
			}
			if !o.Attended {
				o.PIDFile = os.Getenv(local.KeepDoorEnv) + ".pid"
			}
			ctx, stop := tiedContext(cmd, tied)
			defer stop()
			go afloat.TuneCollector(ctx)
			return clientport.RunDoor(ctx, o)
		},
	}
	cmd.Flags().StringVar(&o.ClusterIDFile, "cluster-id-file", "", "`file` that remembers the cluster's id")
	cmd.Flags().BoolVar(&tied, "tied", false, "stop when standard input closes")
	return cmd
}

// supervisedDoor is the supervisor's side of the proxy on its host's client port.
type supervisedDoor struct {
	hostArgs  []string
	stateFile string
	tied      bool
	log       *slog.Logger
	keeper    atomic.Pointer[clientport.Keeper] // nil while there is no proxy
}

// prepare makes sure that a proxy holds the client port, and returns the environment that tells the host so. A retired
// host gets no proxy, since other hosts may refuse that proxy permanently, and its clients would never move elsewhere.
func (d *supervisedDoor) prepare(ctx context.Context, retired bool) (supervise.Additions, error) {
	if retired {
		if keeper := d.keeper.Swap(nil); keeper != nil {
			keeper.Stop()
		}
		return supervise.Additions{}, nil
	}
	keeper := d.keeper.Load()
	s, err := readHostArgs(d.hostArgs)
	if err == nil && keeper != nil && keeper.Name != s.doorName() { // the host's address has changed
		d.keeper.Swap(nil).Stop()
		keeper = nil
	}
	switch {
	case keeper != nil:
	case err != nil: // if the arguments are wrong, the host says so itself
		d.log.Warn("the host starts without a door of its own process", "err", err)
		return supervise.Additions{}, nil
	default:
		// The second program is the running executable, in case its file has been deleted or damaged.
		o := clientport.KeeperOptions{Name: s.doorName(), Start: d.start, Programs: []string{os.Args[0], "/proc/self/exe"}, Logger: d.log}
		if keeper, err = clientport.Keep(ctx, o); err != nil {
			return supervise.Additions{}, err
		}
		d.keeper.Store(keeper)
	}
	return supervise.Additions{Env: []string{clientport.Env + "=" + keeper.Name}}, nil
}

func (d *supervisedDoor) start(program string) (*exec.Cmd, error) {
	args := []string{"door", "supervised", "--cluster-id-file", clientport.ClusterIDFile(d.stateFile), fmt.Sprint("--tied=", d.tied), "--"}
	cmd := exec.Command(program, slices.Concat(args, d.hostArgs)...)
	cmd.Args[0], cmd.Stderr = os.Args[0], os.Stderr
	if d.tied {
		cmd.Stdin = os.Stdin
	}
	if path := os.Getenv(local.KeepDoorEnv); path != "" {
		log, err := local.OpenDoorLog(path)
		if err != nil {
			return nil, err
		}
		defer log.Close()
		cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Setsid: true}
	}
	return cmd, cmd.Start()
}

// upgradeOnHangup makes SIGHUP upgrade the proxy. It does nothing under nohup, since catching the signal here would
// keep the host from inheriting it as ignored.
func (d *supervisedDoor) upgradeOnHangup() (undo func()) {
	hangups := make(chan os.Signal, 1)
	if !signal.Ignored(syscall.SIGHUP) {
		signal.Notify(hangups, syscall.SIGHUP)
	}
	go func() {
		for range hangups {
			if keeper := d.keeper.Load(); keeper != nil {
				if err := keeper.Upgrade(); err != nil {
					d.log.Error("cannot ask the door to upgrade", "err", err)
				}
			}
		}
	}()
	return func() {
		signal.Stop(hangups)
		close(hangups)
	}
}

func (d *supervisedDoor) close() {
	switch keeper := d.keeper.Load(); {
	case keeper == nil:
	case os.Getenv(local.KeepDoorEnv) != "":
		keeper.Release()
	default:
		keeper.Stop()
	}
}
