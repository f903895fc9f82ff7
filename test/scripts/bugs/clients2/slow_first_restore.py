from rig import *

takes = 0 if CONTROL else 2  # The trigger: FSM.Restore takes longer than an election timeout.
flags = [bootstrap("abc"), "-declines", f"-restore-takes={takes}s"]
for n in "abc":
    start(n, *flags)
answers = []
while len(answers) < 3 and (at := find_leader(15)):
    ok, error = call(at, "/restore?index=1000", "from-the-backup\n", timeout=60)
    if ok and not answers:
        end(0, "ok: the backup is restored into the new cluster")
    answers.append(error)
    time.sleep(2)
if not answers:
    raise RuntimeError("no leader: " + "".join(log(n)[-300:] for n in "abc"))
stuck = [n for n in "abc" if "must begin again" in log(n)]
end(1 if stuck else 0, f"{'BUG' if stuck else 'ok'}: answers: {answers}; stopped for good: {stuck}; the cluster serves: {bool(find_leader(10))}")
