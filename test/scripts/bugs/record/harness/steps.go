//go:build ignore

package main

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	think     = flag.Float64("think", .04, "most seconds between a client's commands, in ordinary times")
	plan      = flag.String("plan", "calm", "steps, with commas between")
	restores  = flag.Int("restores", 3, "how many backups, and how many cuts, are restored at the end")
	archiving = flag.String("archiver", "--every 1s", "the archiver's flags")
	spans     []span
	groups    int
	goal      string
)

func rest(hs []*host) []*host {
	return slices.DeleteFunc(slices.Clone(hosts), func(h *host) bool { return slices.Contains(hs, h) })
}
func cut(hs []*host, in, out bool) {
	each(hosts, func(h *host) {
		if mine := slices.Contains(hs, h); mine && in {
			h.deafTo(rest(hs)...)
		} else if !mine && out {
			h.deafTo(hs...)
		} else {
			h.deafTo()
		}
	})
}
func mend()                            { cut(nil, false, false) }
func unpower(h *host)                  { h.powerOff(rand.IntN(3)) }
func sig(s syscall.Signal) func(*host) { return func(h *host) { h.signal(s) } }
func during(on, off func(*host)) func([]*host) {
	return func(hs []*host) { each(hs, on); nap(1.5, 4); each(hs, off) }
}
func inside(line string) func(*host) { return func(h *host) { sh("ip netns exec h%d %s", h.id, line) } }

// An old or empty disk meets only the hosts that missed the last writes.
func badDisk(old bool) func([]*host) {
	return func(hs []*host) {
		h, behind := hs[0], slices.DeleteFunc(some(*nReplicas), func(o *host) bool { return o == hs[0] })[:(*nReplicas-1)/2]
		if old {
			oldDisks.Add(1)
			h.signal(syscall.SIGSTOP)
			nap(.1, .1)
			sh("rm -rf %[1]s/copy; cp -a %[2]s %[1]s/copy", h.root(), h.store())
			h.signal(syscall.SIGCONT)
		}
		nap(.5, 1.5)
		cut(behind, true, true)
		nap(1.5, 2.5)
		if oldDisk.Store(true); rand.IntN(2) == 0 {
			h.kill()
		} else {
			h.powerOff(0)
			h.plug()
		}
		sh("rm -rf %[2]s; if %[3]v; then cp -a %[1]s/copy %[2]s; fi; rm -rf %[1]s/copy; sync -f %[4]s", h.root(), h.store(), old, h.disk())
		cut(append(behind, h), true, true)
		h.start()
		nap(2, 3)
		mend()
	}
}

// A fault gets one host, or two if its name ends in 2.
var faults = map[string]func([]*host){
	"kill":  during((*host).kill, (*host).start),
	"stop":  during((*host).stop, (*host).start),
	"power": during(unpower, (*host).boot),
	"pause": during(sig(syscall.SIGSTOP), sig(syscall.SIGCONT)),
	"stall": during(func(h *host) { sh("fsfreeze -f %s/outer", h.root()) }, func(h *host) { sh("fsfreeze -u %s/outer", h.root()) }),
	"mtu":   during(inside("nft add rule ip f in ip saddr != 10.77.0.1 meta length gt 1000 drop"), inside("nft flush chain ip f in")),
	"lossy": during(inside("nft add rule ip f in numgen random mod 100 lt 20 drop"), inside("nft flush chain ip f in")),
	"cut":   func(hs []*host) { cut(hs, true, true); nap(2, 4); mend() },
	"deaf":  func(hs []*host) { cut(hs, true, false); nap(2, 4); mend() },
	"mute":  func(hs []*host) { cut(hs, false, true); nap(2, 4); mend() },
	"crash": func(hs []*host) { each(hs, func(h *host) { h.killPart("host") }); nap(1, 2) },
	"door":  func(hs []*host) { each(hs, func(h *host) { h.killPart("door") }); nap(1, 1) },
	"empty": during(func(h *host) { h.kill(); oldDisk.Store(true); sh("rm -rf %s", h.store()) }, (*host).start),
	"tangle": func([]*host) {
		for range 4 {
			each(hosts, func(h *host) { h.deafTo(anyHost(), anyHost()) })
			nap(.5, 2)
		}
		mend()
	},
	"killall":  func([]*host) { each(live(), (*host).kill); each(live(), (*host).start) },
	"blackout": func([]*host) { each(live(), sig(syscall.SIGSTOP)); each(live(), unpower); each(live(), (*host).boot) },
	"olddisk":  badDisk(true), "wipe": badDisk(false),
}

const mild = "kill stop power pause stall mtu cut deaf mute crash door empty"

// Groups keep a quorum through a mild fault, unless an operation has stopped another host.
var families = map[string]string{"mild": mild, "harsh": "tangle killall blackout olddisk wipe blackout", "any": mild + " power pause lossy tangle killall blackout wipe olddisk"}

func strike(name string) {
	if names := strings.Fields(families[name]); len(names) > 0 {
		name = names[draws(len(names))]
	}
	base, two := strings.CutSuffix(name, "2")
	hs := some(map[bool]int{false: 1, true: 2}[two])
	logf("  fault %s %v", name, hs)
	count("fault " + name)
	each(hs, func(h *host) { h.struckUntil.Store(int64(never)) })
	faults[base](hs)
	each(hs, func(h *host) { h.struckUntil.Store(int64(now() + time.Second)) })
}

// killing runs a command again and again, and kills its first runs at random moments.
func killing(line string) {
	for range 2 {
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(200+rand.IntN(3000))*time.Millisecond)
		_, err := run(ctx, "afloat", "%s", line)
		if cancel(); err == nil {
			return
		}
		count("command killed")
	}
	until("%s", line)
}

var command = func(line string) { until("%s", line) }

type saved struct {
	Folder   string
	From, To time.Duration
	Cut      int
	Promote  bool
}

var (
	backups  []saved
	archiver *exec.Cmd
)

func backup() {
	s := saved{Folder: fmt.Sprint(*out, "/backups/", serial.Add(1)), From: now()}
	if text, err := afloat("backup --to %s", s.Folder); err != nil {
		logf("backup failed: %s", last(text))
		if names, _ := os.ReadDir(s.Folder); len(names) > 0 {
			broke(817, "a failed backup left %v", names)
		}
		count("backup failed")
		return
	}
	s.To = now()
	count("backup")
	mu.Lock()
	if backups = append(backups, s); len(backups) > 2**restores {
		i := rand.IntN(len(backups))
		os.RemoveAll(backups[i].Folder)
		backups = slices.Delete(backups, i, i+1)
	}
	mu.Unlock()
}

func spare() *host {
	i := slices.IndexFunc(hosts, func(h *host) bool { return h.joined && h.gone == nil })
	h := hosts[i]
	if goal != "" && !strings.HasPrefix(*start, "old") || committed < never {
		h.extra = []string{"--spare"}
	}
	if strings.HasPrefix(*start, "old") {
		h.extra, h.release = nil, map[bool]string{true: "new"}[committed < never && goal != ""]
	}
	h.start()
	until("host accept --yes --host %d", h.id)
	h.away.Store(false)
	return h
}

// takeAway waits for any fault to end, and then keeps faults away from a host.
func takeAway() *host {
	faulting.busy.Lock()
	defer faulting.busy.Unlock()
	h := some(1)[0]
	h.away.Store(true)
	return h
}

var faulting host

func locked(f func()) { faulting.busy.Lock(); defer faulting.busy.Unlock(); f() }

func split() {
	for range 2 {
		afloat("grow --yes --split %d", 1+draws(groups))
	}
	text, _ := afloat("group list")
	groups = max(groups, len(regexp.MustCompile(`(?m)^\s*\d{1,4}\s`).FindAllString(text, -1)))
}

var operations = map[string]func(){
	"calm": func() { nap(4, 4) },
	"long": func() { nap(20, 20) },
	"forward": func() {
		if goal = map[bool]string{true: "new", false: "v2"}[strings.HasPrefix(*start, "old")]; *pay {
			goal = "next"
			command("rollout forward --to-release next")
			return
		}
		command("rollout forward --to-backend pebble --to-release " + goal)
	},
	"mixed": func() {
		goal = map[bool]string{true: "new", false: "v2"}[strings.HasPrefix(*start, "old")]
		command("rollout forward --hosts 1,2 --to-backend pebble --to-release " + goal)
	},
	"next": func() {
		goal = "next"
		command("rollout forward --to-release next" + map[bool]string{false: " --to-backend pebble"}[*pay])
	},
	"toflat":  func() { command("rollout forward --to-backend flat") },
	"back":    func() { command("rollout back") },
	"restart": func() { command("rollout restart") },
	"commit": func() {
		commitAt = min(commitAt, now())
		for range 30 { // A host that was emptied meanwhile is on flat files again.
			text, err := within(time.Duration(1+draws(20))*time.Second, "afloat", "rollout commit --yes")
			if err == nil {
				break
			} else if nap(.5, .5); strings.Contains(text, "afloat rollout forward") {
				afloat("rollout forward")
			}
		}
		if until("rollout commit --yes") {
			committed = min(committed, now())
		}
	},
	"grow":   func() { groups += 1 + draws(3); command(fmt.Sprint("grow --yes --groups ", groups)) },
	"split":  split,
	"backup": func() { backup(); nap(1, 2); backup() },
	"archive": func() {
		if archiver != nil {
			end(archiver)
		}
		archiver = background("archiver.log", "afloat", "archive -v %s --to %s/archive", *archiving, *out)
	},
	"churn": churn,
	"splits": func() {
		for end := now() + 15*time.Second; now() < end; nap(0, 1) {
			split()
		}
	},
	"backups": func() {
		for end := now() + 15*time.Second; now() < end; nap(1, 3) {
			backup()
		}
	},
	"ballast": ballast, "seek": seek,
	"transfer": func() {
		for end := now() + 5*time.Second; now() < end; {
			afloat("group transfer --patience 2s --group %d --host %d", 1+rand.IntN(groups), anyHost().id)
		}
	},
	"resize": func() {
		command(fmt.Sprint("rebalance --yes --replicas ", 8-*nReplicas, " --cell-size ", len(live())))
		command(fmt.Sprint("rebalance --yes --replicas ", *nReplicas, " --cell-size ", len(live())))
	},
	"rebalance": func() { command("rebalance --yes") },
	"join":      func() { locked(func() { spare() }) },
	"repair": func() { // a host is lost for a while, is repaired around, and returns
		h := takeAway()
		locked(func() { unpower(h); h.plug() })
		logf("  host %d is down", h.id)
		nap(2, 3)
		command("repair --yes")
		locked(func() { h.start(); h.away.Store(false) })
	},
	"autorepair": func() { // needs -host-flags "--repair-after 5s"
		h := takeAway()
		h.signal(syscall.SIGSTOP)
		logf("  host %d is frozen", h.id)
		nap(16, 20)
		locked(func() { h.signal(syscall.SIGCONT); h.away.Store(false) })
	},
	"replace": func() {
		var with *host
		locked(func() { with = spare() })
		h := takeAway()
		for h == with || h.zone() != with.zone() {
			h.away.Store(false)
			h = takeAway()
		}
		if draws(2) == 0 {
			h.kill()
		}
		command(fmt.Sprintf("host replace --host %d --with %d", h.id, with.id))
		h.kill()
	},
	"readonly": func() {
		h := anyHost()
		afloat("group add-read-only --host %d", h.id)
		nap(3, 3)
		afloat("group remove-read-only --host %d", h.id)
	},
	"hup": func() { sideProcess.Process.Signal(syscall.SIGHUP); nap(3, 3) },
}

// A step is "a+b/f": the operations a and b run at once, while faults of the family or name f follow each other.
// "!" before it has the first runs of commands killed. "~" before that stops the load for the whole step. "zzz/f" stops the load until the groups sleep, and starts it again inside the fault.
func step(text string) bool {
	s := span{Name: text, From: now()}
	logf("step %s", text)
	text, asleep := strings.CutPrefix(text, "~")
	if asleep {
		hush.Store(true)
		nap(4, 5)
	}
	text, kills := strings.CutPrefix(text, "!")
	if command = func(line string) { until("%s", line) }; kills {
		command = killing
	}
	names, fault, _ := strings.Cut(text, "/")
	s.Spare = fault == "" && names != "recover" || *nReplicas > 2 && slices.Contains(strings.Fields(mild+" mild"), fault) && (*nReplicas == 5 || !regexp.MustCompile("forward|back|next|mixed|restart|repair|replace").MatchString(names))
	s.Doors = (fault == "" || fault == "crash") && !regexp.MustCompile("repair|replace|recover|flood").MatchString(names)
	var running atomic.Int32
	if names == "zzz" {
		hush.Store(true)
		nap(5, 6)
		go func() { nap(0, 4); pace.Store(20000); hush.Store(false) }()
	} else if names != "" {
		for name := range strings.SplitSeq(names, "+") {
			running.Add(1)
			count("step " + name)
			go func() { operations[name](); running.Add(-1) }()
		}
	}
	for n := 0; fault != "" && n < 8 && (n == 0 || running.Load() > 0); n++ {
		nap(0, .7)
		healed := true
		if locked(func() { strike(fault); healed = heal(); oldDisk.Store(false) }); !healed {
			return false
		}
	}
	for running.Load() > 0 || hush.Load() && !asleep {
		nap(.1, .1)
	}
	if hush.Store(false); asleep {
		pace.Store(20000)
		nap(1, 1)
	}
	healed := heal()
	s.To = now()
	spans = append(spans, s)
	return healed
}

// restore wipes the hosts, and brings a backup or a cut back on them.
func restore(s *saved) bool {
	restoring = true
	hs := hosts[:3+draws(min(3, len(hosts)-2))]
	each(hosts, func(h *host) {
		h.kill()
		h.joined, h.extra = false, nil
		h.away.Store(!slices.Contains(hs, h))
		sh("rm -rf %s/* %s", h.disk(), h.rt())
	})
	writeCluster(*out+"/restored", hs, 3)
	each(hs, (*host).start)
	line := "restore --yes --from " + s.Folder
	if s.Promote {
		line = fmt.Sprint("promote --yes --any-program --from ", s.Folder, " --dir ", *out, "/standby", program())
		count("promotions")
	} else if s.Cut != 0 {
		line += fmt.Sprint(" --cut ", s.Cut, " --any-program", program())
	}
	logf("%s (%.3f to %.3f) on %d hosts", line, s.From.Seconds(), s.To.Seconds(), len(hs))
	count(map[bool]string{true: "backups restored", false: "cuts restored"}[s.Cut == 0])
	if draws(2) == 0 {
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(200+rand.IntN(1500))*time.Millisecond)
		run(ctx, "afloat", "%s", line)
		cancel()
	}
	return until("%s", line) && heal()
}

// cuts lists the archive's cuts that can be restored, with their times.
func cuts() (all []saved) {
	names, _ := os.ReadDir(*out + "/archive/cuts")
	for _, name := range names {
		var c struct {
			Number, Oldest int
			Time           time.Time
			Behind         []any
			Groups         []struct{ Base int }
		}
		b, _ := os.ReadFile(*out + "/archive/cuts/" + name.Name())
		if b, _ = unpacker.DecodeAll(b, nil); json.Unmarshal(b, &c) != nil || len(c.Behind) > 0 || slices.ContainsFunc(c.Groups, func(g struct{ Base int }) bool { return g.Base == 0 }) {
			count("cuts that cannot be restored")
			continue
		}
		all = slices.DeleteFunc(all, func(s saved) bool { return s.Cut < c.Oldest })
		at := c.Time.Sub(t0.Round(0))
		all = append(all, saved{*out + "/archive", at - time.Millisecond, at + time.Millisecond, c.Number, false})
	}
	return all
}

func checkRestored(s saved) {
	reads := readAll("restored")
	for _, o := range reads {
		o.Call, o.Ret = s.From, s.To
	}
	checkKeys(slices.Concat(record, reads), func(_ int, f string, a ...any) {
		broke(map[bool]int{true: 151, false: 490}[s.Cut == 0], "restored from %+v: "+f, append([]any{s}, a...)...)
	})
	c, n := newCaller(), 0
	for _, first := range slices.Backward(withIDs) {
		if again := *first; first.Ret < s.From && n < 400 {
			n++
			c.anywhere(&again)
			compare(first, &again)
		}
	}
	before := map[string]string{}
	for _, o := range reads {
		before[o.name(o.Side)] = o.Out
	}
	for _, o := range readAll("restored") {
		if before[o.name(o.Side)] != o.Out {
			broke(823, "retries changed %+v from %s", *o, before[o.name(o.Side)])
		}
	}
	for k := range 48 { // New writes go on from there.
		o := &op{Via: "door", Key: fmt.Sprint("c", k), Verb: "incr"}
		if k%2 == 0 {
			c.send(anyHost(), false, o)
		} else {
			o.Via = "once"
			c.once(o, true)
		}
		if o.Fate == 'y' && number(o.Out) != number(before[o.Key])+1 || o.Fate != 'y' && !strings.HasPrefix(o.Err, "MOVED") {
			broke(153, "a write after a restore, on %s: %+v", before[o.Key], *o)
		}
	}
}

func pickSome(all []saved) []saved {
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all[:min(len(all), *restores)]
}

func save(name string, write func(*json.Encoder)) {
	f, err := os.Create(*out + "/" + name)
	must(err)
	defer f.Close()
	w := bufio.NewWriter(f)
	write(json.NewEncoder(w))
	w.Flush()
}

func init() {
	scenarios["forged"] = func() { forged(); forgedPayments() }
	scenarios["run"] = func() {
		sh("cd %s; rm -rf backups archive *.jsonl archiver.log door.log feed.log", *out)
		groups = *nGroups
		foundFleet()
		go watchStalls()
		go moods()
		map[bool]func(){false: load, true: payLoad}[*pay]()
		for text := range strings.SplitSeq(*plan, ",") {
			if !step(text) {
				break
			}
		}
		if archiver != nil { // It ends under load, as when its region is lost.
			pace.Store(10000)
			nap(1, 2)
			end(archiver)
		}
		stopLoad.Store(true)
		clients.Wait()
		if *pay {
			payEnd()
		} else {
			keep(readAll("end")...)
		}
		for g := range groups {
			if text, err := afloat("group checksum --group %d", g+1); err != nil {
				broke(43, "%s", last(text))
			}
		}
		if text, err := afloat("status"); err != nil {
			logf("status at the end: %s", last(text))
		}
		if archiver != nil {
			if text, err := afloat("archive check --from %s/archive", *out); err != nil {
				broke(491, "%s", last(text))
			}
		}
		each(live(), (*host).stop)
		each(live(), func(h *host) {
			if text, err := afloat("store verify --data %s --runtime-dir %s", h.storeProper(), h.rt()); err != nil {
				broke(66, "%s", last(text))
			}
		})
		checkService(record, spans, broke)
		checkAnswers(record, broke)
		forgeReal(record)
		chosen := slices.Concat(pickSome(backups), pickSome(cuts()))
		if all := cuts(); standby != nil && len(all) > 0 {
			all[len(all)-1].Promote = true
			chosen = append(chosen, all[len(all)-1])
		}
		for _, s := range chosen {
			if restore(&s) {
				map[bool]func(saved){false: checkRestored, true: payRestored}[*pay](s)
			}
		}
		for _, o := range record {
			tally[fmt.Sprintf("ops %c", o.Fate)]++
			tally["via "+o.Via]++
		}
		if len(findings) > 0 {
			save("record.jsonl", func(e *json.Encoder) {
				for _, o := range record {
					e.Encode(o)
				}
			})
		} else {
			sh("cd %s; rm -rf backups archive standby", *out)
		}
		os.Remove(*out + "/harness")
	}
}
