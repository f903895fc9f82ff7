from rig import *

takes = float(os.environ.get("TAKES", 0 if CONTROL else 2))  # The trigger: FSM.Restore takes longer than an election timeout.
for n in "abc":
    start(n, bootstrap("abc"), f"-restore-takes={takes}s")
answers = []
for attempt in range(4):
    pay(f"p{attempt}-", 1)
    if not until(lambda: must("a", "/lines") == must("b", "/lines") == must("c", "/lines"), 60):  # Each attempt meets a healthy cluster.
        raise RuntimeError("the servers do not catch up")
    time.sleep(2)
    ok, error = call(leader(), "/restore?index=1000", "from-the-backup\n", timeout=120)
    if ok:
        end(1 if attempt > 1 else 0, f"{'BUG' if attempt > 1 else 'ok'}: attempt {attempt + 1} restores the backup, with an FSM that takes {takes} s; before it: {answers}")
    answers.append(error)
must(at := leader(), "/read")
end(1, f"BUG: a good backup cannot be restored with an FSM that takes {takes} s: {answers}; the state is {must(at, '/lines')}")
