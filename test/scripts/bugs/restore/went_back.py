"""An archived fleet reboots on snapshots of all its disks, while its archiver runs."""
from rig import *

f, archive = Fleet("live", 0).found(), DIR + "/archive"
f.spawn("archiver.log", "archive", "--to", archive, "--every", "500ms")
f.ask("SET", "key", "old")
for h in f.ids:
    f.procs[h].send_signal(signal.SIGSTOP)
time.sleep(0.3)
for h in f.ids:
    shutil.copytree(f.store(h), f.store(h) + ".snapshot")
for h in f.ids:
    f.procs[h].send_signal(signal.SIGCONT)
if f.ask("SET", "key", "new") != "OK":
    raise RuntimeError("no write")
written = until(lambda: last_cut(archive), 30)
if not written or not until(lambda: last_cut(archive) > written + 2, 30):
    raise RuntimeError("no cut")
f.stop()
for h in f.ids:
    shutil.rmtree(f.runtime(h))
    if not CONTROL:
        subprocess.run(["sh", "-c", 'rm -r "$0"/* && mv "$0".snapshot/* "$0"', f.store(h)], check=True)  # The folder stays the same, as on a restored device.
before = last_cut(archive)
f.start()
if not until(lambda: last_cut(archive) > before + 2 or "fenced" in f.run("status", quiet=True)[1], 60):
    raise RuntimeError("the archiver neither goes on nor fences")
served = f.ask("GET", "key", seconds=3)
f.run("status")
f.stop()
restored = Fleet("new", 1).start()
restored.must("restore", "--from", archive, "--yes", quiet=True)
kept = restored.ask("GET", "key")
bug = served == "old" or kept != "new" or CONTROL and served != "new"
end(int(bug), "%s: the fleet answers %r, and its archive has %r" % ("BUG" if bug else "OK", str(served), kept))
