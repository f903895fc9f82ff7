"""One client pays in the first group and then in the last, while a fleet with one host of 0.1.0 is backed up."""
import threading
from old_release import *

GROUPS, new = 32, go_build("./examples/payments", "payments")
f = Bank("live", 0, groups=GROUPS, program=os.environ.get("OLD_PAYMENTS") or build_old("./examples/payments", "payments-old")).found()
f.program = new
for h in (1, 2, 3) if CONTROL else () if sys.argv[1:] == ["all-old"] else (1, 2):
    f.stop(h, sig=signal.SIGTERM)
    f.start(h).healthy()
name_in = lambda group, prefix: next(n for n in ("%s%d" % (prefix, i) for i in range(9999)) if slot(n) * GROUPS // 16384 + 1 == group)
steps = [(name_in(g, "payer"), name_in(g, "shop")) for g in (1, GROUPS)]
for payer, _ in steps:
    f.pay("mint", "fund-" + payer, payer, 10**6)
    until(lambda: f.cents(payer), 10)
stop = threading.Event()


def client():
    for i in range(10**6):
        for payer, shop in steps:
            f.pay(payer, "p%d" % i, shop, 1)
        if stop.is_set():
            return


t = threading.Thread(target=client)
t.start()
time.sleep(1)
said = [f.must("backup", "--to", "%s/backup%d" % (DIR, i), quiet=True) for i in range(5)]
stop.set()
t.join()
f.stop()
for i in range(5):
    restored = Bank("new", 1, hosts=1, groups=GROUPS, program=new).start()
    restored.must("restore", "--from", "%s/backup%d" % (DIR, i), "--yes", quiet=True)
    first, second = (10**6 - restored.cents(payer) for payer, _ in steps)
    restored.erase()
    if second > first:
        end(1, "BUG: a backup has %d first and %d second payments. All that it printed: %s" % (first, second, said[i].replace(DIR + "/", "").strip()))
end(0, "OK: each of 5 backups is one moment")
