from bucket import *

# A group has no quorum, so no cut can be restored. The archiver is restarted as a deployment or a supervisor would.
start_s3()
key, pub = make_key("archive")
f = Fleet("live", 0, hosts=5, groups=2, placement=dict(groups=[[1, 2, 3], [1, 4, 5]], directory=[1, 2, 3])).found()
archiver = lambda: f.spawn("archiver.log", "archive", "--to", "s3://afloat/pay", "--encrypt-to", pub)
a = archiver()
if not until(lambda: "can be restored" in open(a.log).read(), 60):
    end(2, "no first cut: " + open(a.log).read())
f.stop(4, 5)
lost = time.time()
lag = lambda: min(metric(f, h, "afloat_archive_lag_seconds") for h in (1, 2, 3))
time.sleep(65)
say("65 s after the last restorable cut, the lag is %.0f s" % lag())
if not CONTROL:
    kill(a, signal.SIGTERM)
    a = archiver()
    say("the archiver is restarted")
time.sleep(25)
shown, real = lag(), time.time() - lost
run(AFLOAT, "archive", "check", "--from", "s3://afloat/pay")
say("the newest restorable cut is at least %.0f s old, and afloat_archive_lag_seconds is %.0f" % (real, shown))
end(*((1, "BUG: both alerts of the archive have ended, and no cut can be restored") if shown < 60 else (0, "the lag is right")))
