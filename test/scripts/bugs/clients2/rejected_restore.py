from rig import *

flags = [bootstrap("abc"), "-declines"]  # The FSM declines a snapshot if nothing has changed, as incremental FSMs do.
for n in "abc":
    start(n, *flags)
if CONTROL:  # The trigger: the cluster is new, and has had no command when the backup is restored.
    pay("p", 1)
answers = []
for attempt in range(3):  # The operator tries a damaged backup three times.
    if at := find_leader(15):
        answers.append(call(at, "/restore?index=1000", "BAD\n", timeout=30))
if not answers or any(ok for ok, _ in answers):
    raise RuntimeError(f"the Restore was not rejected: {answers}")
stuck = [n for n in "abc" if "must begin again" in log(n)]
serves = bool(find_leader(15))
kill(*"abc")
for n in "abc":
    start(n, *flags)
time.sleep(1)
dead = [n for n in "abc" if not alive(n)]
text = f"after {len(answers)} rejected Restores, stopped: {stuck}; the cluster serves: {serves}; NewRaft fails at a restart on: {dead}"
end(1, "BUG: " + text) if stuck or dead or not serves else end(0, "ok: " + text)
