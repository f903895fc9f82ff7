from bucket import *

# One payment makes a handler panic, or with HANG=1 loop for ever. That stops its own group, and the other three serve on.
HANG = os.environ.get("HANG") == "1"
BANK = go_build(os.path.dirname(os.path.abspath(__file__)) + "/bank.go", "bank")
start_s3()
key, pub = make_key("archive")
URL = "s3://afloat/pay"


class Small(Fleet):
    def start(self):
        for h in self.ids:
            os.makedirs(self.store(h))
            self.procs[h] = spawn([BANK, "serve", h, self.store(h), self.runtime(h)], "%s/host-%d.log" % (self.name, h), AFLOAT_CLUSTER=self.file)
        if not until(lambda: all(self.get(h, "report") for h in self.ids), 40):
            raise RuntimeError("the hosts did not start")
        return self

    def client(self, seconds, *args):
        return run(BANK, seconds, *args, quiet=True, AFLOAT_CLUSTER=self.file)


f = Small("live", 0).found()
a = f.spawn("archiver.log", "archive", "--to", URL, "--encrypt-to", pub, "-v")
if not until(lambda: "can be restored" in open(a.log).read(), 60):
    end(2, "no first cut")
f.client(3, "pay", "k1", "bad", "k1", 12 if CONTROL else 14 if HANG else 13)
time.sleep(10)
paid = [k for k in ("p%d" % i for i in range(12)) if f.client(2, "pay", k, "a", "k1", 5)[0] == 0]
if not paid:
    end(2, "no group serves")
say("%d payments were acknowledged in the other groups" % len(paid))
time.sleep(20)
print("".join("         " + l[:200] + "\n" for l in open(a.log).read().splitlines()[-4:]))
f.stop()
kill(a)
run(AFLOAT, "archive", "check", "--from", URL, "--key", key)
last = max(map(int, re.findall(r"cut (\d+) of", open(a.log).read())))
t = Small("restored", 1).start()
if t.run("restore", "--from", URL, "--key", key, "--program", BANK, "--cut", last, "--inconsistent", "--yes", limit=60)[0]:
    end(1, "BUG: the archiver and the check call a cut restorable that cannot be restored")
kept = sum(t.client(5, "balance", k)[1].strip() == "-5" for k in paid)
say("the archive's very last cut has %d of the %d payments, which were 20 s old" % (kept, len(paid)))
end(*((1, "BUG: one stopped group has stopped the archive of all") if kept < len(paid) else (0, "all were archived")))
