"""Host 3 is down while the fleet is fenced. Then the hosts come back one by one, and it leads before it has heard."""
import threading
from rig import *

f = Fleet("old", 0, groups=16).found()
cluster = f.status()["cluster_id"]
for attempt in range(1, int(os.environ.get("TRIES", 8)) + 1):
    if not CONTROL:
        f.stop(3)
    time.sleep(2)
    say(f.must("fence", "--cluster-id", cluster, quiet=True).strip())
    f.stop(1, *([3] if CONTROL else []))
    f.procs[2].send_signal(signal.SIGSTOP)  # Like a machine that is off, it neither answers nor refuses.
    f.start(3)
    time.sleep(2)
    acked, going = [], True

    def write(key):
        while going:
            if f.ask("SET", key, attempt, host=3, seconds=0) == "OK":
                acked.append(time.time())
            time.sleep(0.01)

    writers = [threading.Thread(target=write, args=("key%d" % i,)) for i in range(32)]
    [w.start() for w in writers]
    f.start(1)
    time.sleep(4)
    until(lambda: not acked or time.time() - acked[-1] > 2, 40)
    going = False
    [w.join() for w in writers]
    say("attempt %d: %d writes were acknowledged" % (attempt, len(acked)) + (", over %.1f s" % (max(acked) - min(acked)) if acked else ""))
    if acked:
        end(1, "BUG: the fleet acknowledged writes after `afloat fence` had said that it serves no client")
    f.procs[2].send_signal(signal.SIGCONT)
    f.must("fence", "--undo", quiet=True)
    f.healthy()
end(0, "OK: the fenced fleet acknowledged no write")
