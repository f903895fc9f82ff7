package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/clients/goredis"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/kv"
)

// rootShell is newShell for tests that need root, and minutes.
func rootShell(t *testing.T) shell {
	if os.Getenv("AFLOAT_LONG") == "" || os.Geteuid() != 0 {
		t.Skip("this needs root, and AFLOAT_LONG=1")
	}
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	t.Cleanup(cancel)
	return shell{t, ctx}
}

// smallDisk mounts a new ext4 file system of so many bytes, until the test ends.
func (s shell) smallDisk(bytes int64) (volume string) {
	image, volume := filepath.Join(s.TempDir(), "image"), s.TempDir()
	s.check(errors.Join(os.WriteFile(image, nil, 0o600), os.Truncate(image, bytes)))
	for _, cmd := range []*exec.Cmd{s.command("mkfs.ext4", "-q", "-m0", image), s.command("mount", "-o", "loop", image, volume)} {
		if out, err := cmd.CombinedOutput(); err != nil {
			s.Skipf("this needs to mount a file system, and %v: %v: %s", cmd, err, out)
		}
	}
	s.Cleanup(func() { s.check(exec.Command("umount", "--lazy", volume).Run()) })
	return volume
}

// upOnSmallDisks starts a cluster in which each host has a file system to itself.
func (s shell) upOnSmallDisks(bytes int64, o local.Options) rig {
	var volumes []string
	for range o.Hosts {
		volumes = append(volumes, s.smallDisk(bytes))
	}
	o.Prepare = func(c *fleet.Cluster) {
		for i := range c.Hosts {
			c.Hosts[i].Data = filepath.Join(volumes[i], "store")
		}
	}
	return s.up(o)
}

func (r rig) ballast(id afloat.HostID) string { return filepath.Join(r.data(id), "..", "ballast") }

// fillDisk is another program, which takes the last byte of a host's disk.
func (r rig) fillDisk(id afloat.HostID) {
	f, err := os.OpenFile(r.ballast(id), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	for size := 1 << 20; size > 0 && err == nil; {
		if _, err = f.Write(make([]byte, size)); errors.Is(err, syscall.ENOSPC) {
			size, err = size/16, nil
		}
	}
	if err := errors.Join(err, f.Close()); err != nil {
		r.Error(err)
	}
}

func (r rig) overwrite(keys int, args ...any) {
	r.Helper()
	r.operate("bench --name k --zipf 0 --mix set=1 --quiet --watch=false", append([]any{"--keys", keys}, args...)...)
}

// Each host has 250 MB of values on 1,400 MiB. Both backends at their usual size would not fit.
func TestAMigrationOnSmallDisksCostsNoHostAndNoWrite(t *testing.T) {
	r := rootShell(t).upOnSmallDisks(1400<<20, local.Options{Hosts: 3, Groups: 33, HostArgs: []string{"--keep-log", "1536KiB"}})
	r.overwrite(60_000, "--sizes", "4KiB", "--preload", "--for", "1s", "--rate", 100)
	for _, h := range r.Hosts() {
		r.check(r.Start(r.ctx, h.ID, local.New))
		r.check(r.AwaitCaughtUp(r.ctx, h.ID))
		r.operate("storage migrate", "--host", h.ID, "--to", "pebble")
	}
	r.overwrite(60_000, "--sizes", "4KiB", "--rate", 2500, "--for", "120s")
	r.expectFleet("v2", "pebble", "flat", 1)
}

func TestAHostWithAQuarterOfItsDiskInValuesMayMigrate(t *testing.T) {
	r := rootShell(t).upOnSmallDisks(4_000_000_000, local.Options{Hosts: 1, Groups: 32})
	r.overwrite(250_000, "--sizes", 4000, "--preload", "--rate", 10_000, "--for", "20s")
	r.check(r.Start(r.ctx, 1, local.New))
	r.operate("storage migrate", "--host", 1, "--to", "pebble")
	r.expectFleet("v2", "pebble", "flat", 1)
}

// eachKey runs an operation on the keys from 0 to n, and returns the first error.
func (r rig) eachKey(client *kv.Client, n int64, op func(key string) kv.Op) (done int64, err error) {
	var next atomic.Int64
	var first atomic.Pointer[error]
	var workers sync.WaitGroup
	for range 32 {
		workers.Go(func() {
			for i := next.Add(1); i <= n && first.Load() == nil; i = next.Add(1) {
				if _, err := client.Do(r.ctx, op(fmt.Sprint("key-", i-1))); err != nil {
					first.CompareAndSwap(nil, &err)
				}
			}
		})
	}
	workers.Wait()
	if failure := first.Load(); failure != nil {
		err = *failure
	}
	return next.Load(), err
}

func TestAHostOutlivesMoreDataThanItsDiskTakes(t *testing.T) {
	for backend, release := range map[string]string{"flat": local.Old, "pebble": local.New} {
		t.Run(backend, func(t *testing.T) {
			r := rootShell(t).upOnSmallDisks(400<<20, local.Options{Hosts: 1, Groups: 4, Release: release, HostArgs: []string{"--keep-log", "1MiB"}})
			r.check(os.WriteFile(r.ballast(1), make([]byte, 50<<20), 0o600))
			client, value := r.dial(), make([]byte, 4096)
			_, _ = rand.Read(value)
			overfill := func() (keys int64) {
				keys, err := r.eachKey(client, 100_000, func(key string) kv.Op { return kv.Set(key, value) })
				if !errors.Is(err, afloat.ErrDiskFull) {
					t.Fatalf("after %d keys: %v", keys, err)
				}
				return keys
			}
			deleteAll := func(keys int64) {
				_, err := r.eachKey(client, keys, kv.Del)
				r.check(err)
				r.eventually("the deletes have made room", func() bool { return r.storage(1).SpacePressure < 1 })
				r.check(client.Set(r.ctx, "after", value))
			}
			deleteAll(overfill())

			keys := overfill()
			for range 2 {
				r.check(r.Kill(r.ctx, 1))
				r.fillDisk(1)
				for _, command := range []string{"inspect", "verify", "export"} {
					r.succeeds(newProgram, "store", command, "--data", r.data(1))
				}
				r.revive(1)
			}
			r.eventually("status says why", func() bool { return strings.Contains(r.operate("status", "--json"), "its disk is full") })
			stock := goredis.Wrap(redis.NewClient(&redis.Options{Addr: r.ClientAddrs()[0]}))
			defer stock.Close()
			if err := stock.Set(r.ctx, "a", "b", 0).Err(); err == nil || !strings.HasPrefix(err.Error(), "DISKFULL ") {
				t.Fatalf("SET got %v", err)
			}
			if got, err := stock.Get(r.ctx, "key-0").Result(); err != nil || got != string(value) {
				t.Fatalf("GET got %d bytes, and %v", len(got), err)
			}
			deleteAll(keys)
		})
	}
}

// The other program never stops: it takes each byte that the host gives up and does not use at once.
func TestAnotherProgramThatKeepsADiskFullCostsItsMirrorAndNoWrite(t *testing.T) {
	r := rootShell(t).upOnSmallDisks(200<<20, local.Options{Hosts: 3, Groups: 8})
	load := r.startTraffic()
	r.operate("rollout forward", "--yes")
	hog, stop := context.WithCancel(r.ctx)
	var hogging sync.WaitGroup
	defer hogging.Wait()
	defer stop()
	hogging.Go(func() {
		for hog.Err() == nil {
			r.fillDisk(1)
			time.Sleep(time.Millisecond)
		}
	})
	r.eventually("the host has no room, no mirror and no leadership", func() bool {
		report, err := r.Fleet().Report(r.ctx, 1)
		r.check(err)
		return report.Storage.DiskFull && report.Storage.Stage == afloat.StorageIdle && report.Replicas.Leading == 0
	})
	load.flows()
	if out, _ := r.command(newProgram, r.operatorArgs("status")...).Output(); !strings.Contains(string(out), "going back needs a copy") {
		t.Errorf("the status is:\n%s", out)
	}
	r.check(r.Kill(r.ctx, 1))
	r.check(r.Start(r.ctx, 1, ""))
	load.flows()

	stop()
	hogging.Wait()
	r.check(os.Remove(r.ballast(1)))
	r.check(r.AwaitCaughtUp(r.ctx, 1))
	r.eventually("the fleet is healthy", func() bool { return r.status().Healthy })
	r.operate("rollout back", "--yes")
	load.verify()
}

func TestAStoppedStoreGoesBackOnAFullDisk(t *testing.T) {
	r := rootShell(t).upOnSmallDisks(400<<20, local.Options{Hosts: 1, Groups: 4})
	r.check(r.Start(r.ctx, 1, local.New))
	r.operate("storage migrate", "--host", 1, "--to", "pebble")
	client := r.dial()
	r.check(client.Set(r.ctx, "last", []byte("words")))
	r.check(r.Kill(r.ctx, 1))
	r.fillDisk(1)
	r.succeeds(newProgram, "store", "rollback", "--data", r.data(1))
	r.fillDisk(1)
	r.check(r.Start(r.ctx, 1, local.Old))
	if got, _, err := client.Get(r.ctx, "last"); err != nil || string(got) != "words" {
		t.Fatalf("got %q, %v", got, err)
	}
}

// The host runs as its own user, as in deploy/afloat.service, and the operator uses sudo.
func TestOfflineCommandsRunAsRootKeepTheFilesOwner(t *testing.T) {
	s := rootShell(t)
	const nobody = 65534
	dir, cluster := s.handMade(1)
	file, runtime, data := filepath.Join(dir, "cluster.json"), afloattest.RuntimeDir(t), cluster.Hosts[0].Data
	s.check(errors.Join(os.Chmod(filepath.Dir(dir), 0o755), os.Chmod(filepath.Dir(newProgram), 0o755), os.Chmod(file, 0o644),
		os.Chown(dir, nobody, nobody), os.Chown(runtime, nobody, nobody)))
	start := func(program string) (stop func()) {
		cmd := s.command(program, "host", "--cluster", file, "--id", 1, "--runtime-dir", runtime)
		cmd.Stderr, cmd.SysProcAttr = t.Output(), &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
		s.check(cmd.Start())
		stop = sync.OnceFunc(func() { cmd.Process.Signal(syscall.SIGTERM); cmd.Wait() })
		t.Cleanup(stop)
		return stop
	}
	wantOwner := func(folders ...string) {
		for _, folder := range folders {
			s.check(filepath.Walk(folder, func(path string, info fs.FileInfo, err error) error {
				if err == nil && info.Sys().(*syscall.Stat_t).Uid != nobody {
					t.Fatalf("%s belongs to root", path)
				}
				return err
			}))
		}
	}
	stop := start(newProgram)
	s.found("--cluster", file)
	s.succeeds(newProgram, "storage", "migrate", "--cluster", file, "--host", 1, "--to", "pebble")
	stop()

	backup := filepath.Join(s.TempDir(), "backup") // which only root can read
	s.succeeds(newProgram, "store", "export", "--data", data, "--out", backup)
	s.succeeds(newProgram, "store", "import", "--data", data+"-2", "--cluster", file, "--host", 1, "--in", backup, "--to", "bolt")
	s.succeeds(newProgram, "store", "rollback", "--data", data, "--runtime-dir", runtime)
	wantOwner(data, data+"-2", runtime)
	start(oldProgram)
	s.eventually("the old release serves", func() bool {
		out, _ := s.command(newProgram, "status", "--cluster", file).Output()
		return strings.Contains(string(out), "yes: all")
	})
}
