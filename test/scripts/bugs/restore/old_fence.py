"""Under 0.1.0 a failover was tried, and the fleet served on. After the upgrade, an archiver is started on that old archive."""
from old_release import *

old = os.environ.get("OLD_AFLOAT") or build_old("./cmd/afloat", "afloat-old")
f, first, second = Fleet("live", 0, program=old).found(), DIR + "/archive", DIR + "/archive-2"
f.ask("SET", "key", 1)
archiver = spawn([old, "archive", "--cluster", f.file, "--to", first, "--every", "500ms"], "old.log")
until(lambda: last_cut(first), 30)
trial = Fleet("trial", 1, program=old).start()
if run(old, "promote", "--cluster", trial.file, "--from", first, "--dir", DIR + "/standby", "--yes", quiet=True)[0]:
    raise RuntimeError("no promotion")
trial.erase()
archiver.wait(30)
f.program = AFLOAT
for h in f.ids:
    f.stop(h, sig=signal.SIGTERM)
    f.start(h).healthy()
f.spawn("new.log", "archive", "--to", second, "--every", "500ms")
if not until(lambda: last_cut(second), 30) or f.ask("SET", "key", 2) != "OK":
    raise RuntimeError("the upgraded fleet does not serve")
run(old if CONTROL else AFLOAT, "archive", "--cluster", f.file, "--to", first, limit=30)
got = f.ask("SET", "key", 3, seconds=5)
end(int(got != "OK"), "%s: the live fleet answers %r" % ("OK" if got == "OK" else "BUG", str(got)))
