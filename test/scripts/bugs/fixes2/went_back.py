"""An archived fleet reboots on snapshots of all its disks. See the scripts that run this."""
import os, sys; sys.path.insert(0, os.path.abspath("test/scripts/bugs/restore"))
from old_release import *

CASE = sys.argv[1]
OLD = CASE == "mixed" and not CONTROL and (os.environ.get("OLD_AFLOAT") or build_old("./cmd/afloat", "afloat-old"))


class Mixed(Fleet):
    def command(self, h):
        return [OLD if OLD and h == 3 else AFLOAT] + super().command(h)[1:]


f, archive = Mixed("live", 0, groups=1).found(), DIR + "/archive"
archiver = lambda: f.spawn("archiver.log", "archive", "--to", archive, "--every", "500ms")
alarms = lambda: re.findall(".*lacks writes.*", open(DIR + "/archiver.log").read())


def more_cuts():
    n = until(lambda: last_cut(archive), 30)
    if not until(lambda: alarms() or last_cut(archive) > n + 2, 30):
        raise RuntimeError("no cut")


a = archiver(); f.ask("SET", "key", "old"); more_cuts()
for h in f.ids: f.procs[h].send_signal(signal.SIGSTOP)
time.sleep(0.3)
for h in f.ids: shutil.copytree(f.store(h), f.store(h) + ".snapshot")
for h in f.ids: f.procs[h].send_signal(signal.SIGCONT)
if f.ask("SET", "key", "new") != "OK": raise RuntimeError("no write")
more_cuts(); kill(a); f.stop()
for h in f.ids:
    shutil.rmtree(f.runtime(h)); shutil.rmtree(f.store(h)); os.rename(f.store(h) + ".snapshot", f.store(h))
f.start().healthy()

if CASE == "late":
    for i in range(20): f.ask("SET", "big", os.urandom(150000))
    f.ask("GET" if CONTROL else "DEL", "big")
    time.sleep(8)
    a = archiver(); more_cuts()
    served = f.ask("GET", "key", seconds=1)
    kill(a); f.stop()
    new = Fleet("new", 1, groups=1).start(); new.must("restore", "--from", archive, "--yes", quiet=True)
    kept = new.ask("GET", "key")
    end(int(kept != "new"), "%s: %d alarms; the fleet answers %r, and the newest cut has %r" % ("OK" if kept == "new" else "BUG", len(alarms()), served[:40], kept))

a = archiver(); more_cuts()
said = alarms()[-1]; print(said)
kill(a)
if "not fenced" in said:  # Follow its advice for giving the writes up.
    f.spawn("archiver.log", "archive", "--to", archive + "2")
else:
    f.must("fence", "--undo")
answers = [str(f.ask("GET", "key", host=h, seconds=10))[:50] for h in f.ids]
end(int(answers != 3 * ["old"]), "%s: after the printed remedy the hosts answer %s" % ("OK" if answers == 3 * ["old"] else "BUG", answers))
