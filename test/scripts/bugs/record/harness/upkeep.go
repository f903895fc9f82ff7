//go:build ignore

package main

// More of an operator's work.

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"time"
)

var standby, soaker *exec.Cmd

func program() string {
	return map[bool]string{true: " --program " + *bin + "/payments" + *variant}[*pay]
}

func forSeconds(n time.Duration, do func()) func() {
	return func() {
		for end := now() + n*time.Second; now() < end; nap(0, .5) {
			do()
		}
	}
}
func tried(f string, a ...any) {
	_, err := afloat(f, a...)
	count(fmt.Sprint(strings.Join(strings.Fields(f)[:2], " "), map[bool]string{true: " done", false: " refused"}[err == nil]))
}

func init() {
	operations["migrate"] = forSeconds(15, func() {
		h := anyHost()
		tried("storage migrate --timeout %dms --host %d --to %s", 100+draws(3000), h.id, []string{"flat", "pebble", "flat", "pebble", "bolt"}[draws(5)])
		tried("storage "+[]string{"pause", "resume", "resume", "abort", "drop", "verify"}[draws(6)]+" --timeout 3s --host %d", h.id)
	})
	operations["drain"] = forSeconds(8, func() {
		h := anyHost()
		tried("host drain --timeout 5s --host %d", h.id)
		until("host undrain --host %d", h.id)
	})
	operations["members"] = forSeconds(15, func() {
		tried("group "+[]string{"add", "remove"}[draws(2)]+"-replica --timeout 5s --group %d --host %d", 1+draws(groups), anyHost().id)
	})
	// The first step of the week's schedule: the canary soaks on probation, and the command stays.
	operations["canary"] = func() {
		goal = map[bool]string{true: "new", false: "v2"}[strings.HasPrefix(*start, "old")]
		if *pay || committed < never && *start != "old2" {
			goal = "next"
		}
		os.Remove(*out + "/soak.log")
		soaker = background("soak.log", "afloat", "rollout forward --soak 48h --patience 1h --to-release %s %s", goal, map[bool]string{false: "--to-backend pebble"}[*pay])
		for range 120 {
			if b, _ := os.ReadFile(*out + "/soak.log"); regexp.MustCompile(`(?m)^[0-9:]+ .*soak`).Match(b) {
				return
			}
			nap(.5, .5)
		}
		found("the soak has not begun")
	}
	// The archiver freezes, another takes over, and the first goes on for a moment.
	operations["archivers"] = forSeconds(15, func() {
		first := archiver
		nap(1, 3)
		first.Process.Signal(syscall.SIGSTOP)
		archiver = nil
		operations["archive"]()
		nap(0, 1.5)
		first.Process.Signal(syscall.SIGCONT)
		nap(0, 1.5)
		end(first)
		operations["archive"]()
	})
	operations["grows"] = forSeconds(15, func() { groups++; until("grow --yes --groups %d", groups) })
	// Doors hand their connections to successors, again and again.
	operations["hups"] = forSeconds(12, func() {
		b, _ := os.ReadFile(*out + "/door.pid")
		if pid := number(strings.TrimSpace(string(b))); pid > 1 {
			syscall.Kill(pid, syscall.SIGHUP)
		}
		if h := anyHost(); !h.oldDoor() {
			syscall.Kill(h.pgid, syscall.SIGHUP)
		}
		count("doors upgraded")
		nap(.3, .6)
	})
	// Writes and reads of up to 1 MiB, as fast as they are answered.
	operations["flood"] = func() {
		each(make([]*host, 24), func(*host) {
			for c, key, end := newCaller(), fmt.Sprint("f", serial.Add(1)), now()+10*time.Second; now() < end; {
				var ops []*op
				for range 1 + draws(4) {
					o := &op{Via: "flood", Key: key, Verb: "get", Call: now()}
					if draws(3) == 0 {
						o.Verb, o.Arg = "set", fmt.Sprint(serial.Add(1), ".", draws(1<<20-30))
					}
					ops = append(ops, o)
				}
				c.send(anyHost(), draws(2) == 0, ops...)
				keep(ops...)
			}
		})
	}
	faults["fullmost"] = func([]*host) { faults["full"](some(*nReplicas/2 + 1 + draws(*nReplicas/2+1))) }
	operations["endsoak"] = func() { afloat("rollout pause"); end(soaker) }
	operations["standby"] = func() {
		os.RemoveAll(*out + "/standby")
		nap(2, 2)
		standby = background("standby.log", "afloat", "standby --from %s/archive --dir %[1]s/standby --any-program%s", *out, program())
	}
	// A host is restored from a backup of its own, which is some seconds old.
	faults["import"] = func(hs []*host) {
		h, file := hs[0], *out+"/host.backup"
		defer os.Remove(file)
		text, _ := afloat("status --json")
		id := regexp.MustCompile(`"cluster_id": *"(\w+)"`).FindStringSubmatch(text)
		if _, err := afloat("storage backup --host %d --out %s", h.id, file); err != nil || id == nil {
			return
		}
		nap(1, 2)
		h.kill()
		oldDisk.Store(true)
		sh("rm -rf %s", h.storeProper())
		until("store import --data %s --runtime-dir %s --cluster-id %s --host %d --in %s", h.storeProper(), h.rt(), id[1], h.id, file)
		h.start()
	}
	// A host is killed or loses its power, and is then taken back to v1 on flat files by hand, if a program allows that.
	faults["offline"] = func(hs []*host) {
		h := hs[0]
		if draws(2) == 0 {
			h.kill()
		} else {
			unpower(h)
			h.plug()
		}
		for _, p := range []string{map[bool]string{true: *oldBin, false: *bin}[strings.HasPrefix(*start, "old")] + "/afloat-v1", *bin + "/afloat"} {
			if _, err := within(time.Minute, p, "store rollback --data %s --runtime-dir %s", h.store(), h.rt()); err == nil {
				count("offline rollback by " + p[strings.LastIndex(p, "/")+1:])
				h.release = "v1"
				break
			}
		}
		h.start()
	}
	// A majority is lost while no client writes, so the survivors have everything, and a forced recovery may lose nothing.
	// It needs as many hosts as replicas, and "~" before the step.
	operations["recover"] = func() {
		nap(3, 3)
		lost := some(*nReplicas/2 + 1 + draws(*nReplicas/2))
		logf("  hosts %v are emptied", lost)
		each(lost, (*host).kill)
		each(lost, func(h *host) { sh("rm -rf %s", h.store()); h.start() })
		nap(2, 2)
		pace.Store(20000)
		hush.Store(false)
		afloat("host accept --yes --timeout 5s --host %s", list(ids(lost)))
		until("group recover --yes --group 1000000")
		for g := range groups {
			until("group recover --yes --group %d", g+1)
		}
		heal()
		until("repair --yes")
		afloat("status")
		until("group reopen --all --yes")
	}
}

func ids(hs []*host) (ids []int) {
	for _, h := range hs {
		ids = append(ids, h.id)
	}
	return ids
}

func (h *host) storeProper() string {
	return h.store() + map[bool]string{true: fmt.Sprint("/host-", h.id, "/store")}[*pay]
}
