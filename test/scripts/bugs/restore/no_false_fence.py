"""Faults that lose no acknowledged write, beside an archiver that cuts five times a second. See the script that runs this."""
import fcntl, itertools, random, struct, threading
from old_release import *

SEED = int(os.environ.get("SEED", 1))
chance, places = random.Random(SEED), itertools.count()
sh = lambda line: subprocess.run(line, shell=True, check=True)


class Watched:
    """An archiver and eight writers beside a fleet."""

    def __init__(self, name, file, ports, programs=(AFLOAT,)):
        self.name, self.file, self.programs, self.archive = name, file, itertools.cycle(programs), "%s/%s.archive" % (DIR, name)
        self.writes, self.ended, self.archiver = 0, False, None
        self.restart_archiver()
        for n in range(8):
            threading.Thread(target=self.write, args=(n, ports[n % len(ports)]), daemon=True).start()
        self.goes_on("the start")

    def write(self, n, port):
        while not self.ended:
            try:
                r = Redis(port, 2)
                while not self.ended and r("SET", "%d-%d" % (n, random.randrange(500)), "x" * 200) == "OK":
                    self.writes += 1
                r.close()
            except OSError:
                pass
            time.sleep(0.05)

    def restart_archiver(self):
        if self.archiver:
            kill(self.archiver)
        self.archiver = spawn([next(self.programs), "archive", "--cluster", self.file, "--to", self.archive, "--every", "200ms", "-v"], self.name + ".log")

    def said(self):
        return open(self.archiver.log).read()

    def alarm(self):
        return re.search(".*lacks writes that its archive has.*", self.said())

    def goes_on(self, after):
        cuts = lambda: self.said().count("can be restored")
        before, writes = cuts(), self.writes
        went_on = until(lambda: self.alarm() or cuts() > before + 2 and self.writes > writes + 20, 90)
        if self.alarm():
            end(1, "BUG: after %s: %s" % (after, self.alarm()[0]))
        if not went_on:
            raise RuntimeError("no cut or no write after %s: %s" % (after, self.said()[-600:]))
        say("%s: after %s, %d writes and %d restorable cuts so far" % (self.name, after, self.writes, cuts()))

    def close(self):
        self.ended = True
        kill(self.archiver)


class OnVolumes(Fleet):
    """Each store is on an ext4 of its own, which can lose what was not synced."""

    def store(self, h):
        volume = "%s/volume-%d" % (self.dir, h)
        if not os.path.isdir(volume):
            sh("mkdir {0} && truncate -s 1G {0}.img && mkfs.ext4 -q {0}.img && mount -o loop {0}.img {0}".format(volume))
            atexit.register(subprocess.run, ["umount", "-l", volume])
        return volume + "/store"

    def cut_power(self):
        for p in self.procs.values():
            p.send_signal(signal.SIGSTOP)
        volumes = [os.path.dirname(self.store(h)) for h in self.ids]
        for volume in volumes:
            fd = os.open(volume, os.O_RDONLY)
            fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, without flushing even the journal
            os.close(fd)
        self.stop()
        for h, volume in zip(self.ids, volumes):
            sh("umount {0} && mount -o loop {0}.img {0}".format(volume))
            shutil.rmtree(self.runtime(h))


def watched(name, program=AFLOAT, archivers=(AFLOAT,)):
    f = OnVolumes(name, next(places), groups=8, program=program, flags=["--election-timeout", "300ms"]).found()
    return f, Watched(name, f.file, [f.base + h for h in f.ids], archivers)


def power_cuts(f, w, rounds, start=None):
    start = start or (lambda h: f.start(h, wait=False))
    for variant in rounds * ["plain", "a voter lags", "a voter is dead", "one by one", "twice", "with a new archiver"]:
        victim, order = chance.choice(f.ids), chance.sample(f.ids, len(f.ids))
        if variant == "a voter lags":
            f.procs[victim].send_signal(signal.SIGSTOP)
        elif variant == "a voter is dead":
            f.stop(victim)
            order.remove(victim)
        time.sleep(chance.uniform(0.5, 2))
        f.cut_power()
        if variant == "with a new archiver":
            w.restart_archiver()
        for h in order:
            start(h)
            time.sleep(chance.uniform(0.5, 1.5) * (variant == "one by one"))
        if variant == "twice":  # Some groups have no leader yet, and others one that has committed nothing.
            time.sleep(chance.uniform(0.5, 1.5))
            f.cut_power()
            for h in order:
                start(h)
        elif variant == "a voter is dead":
            until(lambda: f.run("host", "vouch", "--host", "%d,%d" % tuple(order), quiet=True)[0] == 0, 30)
            w.goes_on("a power cut and a vouching")
            start(victim)
        w.goes_on("a power cut (%s)" % variant)
        f.healthy(60)


def blackouts():
    f, w = watched("blackouts")
    power_cuts(f, w, int(os.environ.get("ROUNDS", 2)))
    w.close(), f.stop()


def clocks():
    """The archivers take turns. Their programs have the same code, on a package time that is five hours off."""
    source = subprocess.check_output(["go", "env", "GOROOT"], text=True).strip() + "/src/time/time.go"
    text, line, programs = open(source).read(), "sec, nsec, mono := runtimeNow()\n", []
    for hours in (5, -5):
        open(DIR + "/time.txt", "w").write(text.replace(line, line + "sec += %d * 3600\n" % hours, 1))
        json.dump({"Replace": {source: DIR + "/time.txt"}}, open(DIR + "/overlay.json", "w"))
        programs.append(go_build("./cmd/afloat", "afloat%+d" % hours, "-overlay", DIR + "/overlay.json"))
    f, w = watched("clocks", archivers=programs + [AFLOAT])
    for _ in range(3):
        power_cuts(f, w, 1)
    w.close(), f.stop()


def old_hosts():
    old = os.environ.get("OLD_AFLOAT") or build_old("./cmd/afloat", "afloat-old")
    f, w = watched("old", program=old)
    for upgraded in ((), (1,), (1, 2)):
        def start(h):
            f.program = AFLOAT if h in upgraded else old
            f.start(h, wait=False)
        for h in upgraded[-1:]:
            f.stop(h, sig=signal.SIGTERM)
            start(h)
            f.healthy(60)
        power_cuts(f, w, 1, start)
    w.close(), f.stop()


def recovery():
    f, w = watched("recovery")
    for h in 2 * f.ids:
        f.stop(h, sig=chance.choice([signal.SIGTERM, signal.SIGKILL]))
        f.start(h).healthy(60)
    w.goes_on("two rolling restarts")
    f.stop(1)  # The survivor lacks writes that the archive has, and has started since.
    w.goes_on("the loss of the later survivor")
    f.stop(2, 3)
    f.start(1)
    for group in [1000000, *range(1, 9)]:
        if not until(lambda: f.run("group", "recover", "--group", group, "--dead", "2,3", "--yes", quiet=True)[0] == 0, 30):
            raise RuntimeError("group %d was not recovered" % group)
    w.goes_on("a forced recovery")

    for how in (["restore"], ["promote", "--dir", DIR + "/standby"]):
        new = Fleet(how[0], next(places), groups=8).start()
        new.must(*how, "--from", w.archive, "--yes", quiet=True)
        code, said = new.run("archive", "--to", w.archive, quiet=True, limit=30)
        if "choose another place" not in said or new.ask("SET", "key", 1) != "OK":
            end(1, "BUG: after `%s`, an archiver on the same place says: %s" % (how[0], said))
        say("after `%s`, an archiver on the same place refuses, and the new fleet serves" % how[0])
        new.stop()
        if how == ["restore"]:
            w.goes_on("a restore beside it")
    w.close(), f.stop()


def rollout():
    folder, base = DIR + "/local", BASE + 400
    atexit.register(run, AFLOAT, "local", "down", "--dir", folder, quiet=True)
    if run(AFLOAT, "local", "up", "--dir", folder, "--hosts", 3, "--groups", 8, "--release", "v1", "--base-port", base, "--unmarked-writes", "allow", quiet=True)[0]:
        raise RuntimeError("no local cluster")
    w = Watched("rollout", folder + "/cluster.json", [base + h for h in (1, 2, 3)])
    for step in ("forward", "back", "forward", "commit", "restart"):
        code, said = run(AFLOAT, "rollout", step, "--cluster", w.file, "--yes", quiet=True, limit=300)
        if code and not w.alarm():
            raise RuntimeError("rollout %s: %s" % (step, said[-600:]))
        w.goes_on("rollout " + step)
    w.close()


for part in sys.argv[1:] or ["blackouts", "recovery", "rollout", "old_hosts", "clocks"]:
    globals()[part]()
end(0, "OK: no sound fleet was taken for one that has gone back")
