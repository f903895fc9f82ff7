from bucket import *
import threading

# The bucket stalls while the archiver takes snapshots. Clients overwrite the same keys, so the data does not grow.
weed = start_s3()
key, pub = make_key("archive")
f = Fleet("live", 0, groups=3, backend="pebble")
for h in f.ids:
    os.makedirs(f.store(h))
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=%sm" % os.environ.get("SIZE", 700), "store", f.store(h)], check=True)
f.found()
f.must("rollout", "commit", "--yes", quiet=True)
r, errors, n, KEYS, RATE = Redis(f.base + 1, 20), {}, 0, 1500, float(os.environ.get("RATE", 25))
values = [os.urandom(100000) for _ in range(KEYS)]


def load(seconds):
    global n
    shown = began = time.time()
    while time.time() < began + seconds:
        t = time.time()
        for i in range(8):
            r.send("SET", "k%d" % ((n + i) % KEYS), values[(n + i) % KEYS])
        for i in range(8):
            got = r.read()
            if isinstance(got, Err):
                errors[got.split()[0]] = errors.get(got.split()[0], 0) + 1
        n += 8
        time.sleep(max(0, 0.8 / RATE - (time.time() - t)))
        if time.time() - shown > 5:
            shown = time.time()
            say("%d writes; MiB used" % n, [shutil.disk_usage(f.store(h)).used >> 20 for h in f.ids], "refused", errors)


load(20)
if errors:
    end(2, "the disks are too small without an archive")
a = f.spawn("archiver.log", "archive", "--to", "s3://afloat/pay", "--encrypt-to", pub)
if not CONTROL:
    threading.Thread(target=lambda: until(lambda: "cut 1 " in open(a.log).read(), 30, 0.002) and os.kill(weed.pid, signal.SIGSTOP), daemon=True).start()
load(45)
say(open(a.log).read())
end(*((1, "BUG: a stalled archive has stopped writes: %s" % errors) if errors else (0, "no write was refused")))
