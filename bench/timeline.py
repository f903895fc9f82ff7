#!/usr/bin/env python3
"""timeline.py BENCH SYSTEM: traces the system calls of the phase "one", and prints the median length of each step of a write, in µs."""
import bisect, collections, statistics, subprocess, sys, tempfile, time

READS, WRITE, PWRITE, SYNC = (0, 45), 1, 18, 75
with tempfile.TemporaryDirectory() as d:
    bench = subprocess.Popen([sys.argv[1], "-dir", d, "-counts", "-rounds", "1", "-for", "2500ms", "-burst-gb", "0", "-plan", sys.argv[2] + "/1/one"], stdout=subprocess.PIPE, text=True)
    time.sleep(2)
    pids = subprocess.check_output(["pgrep", "-d,", "-P", str(bench.pid)], text=True).strip()
    calls = "id==0||id==45||id==1||id==18||id==75"
    subprocess.run(["perf", "record", "-q", "-o", d + "/t", "-e", "raw_syscalls:sys_enter", "--filter", calls, "-e", "raw_syscalls:sys_exit", "--filter", calls, "-p", pids, "--", "sleep", "0.5"], capture_output=True)
    line = bench.communicate()[0].strip().splitlines()[-1]
    trace = subprocess.run(["perf", "script", "-i", d + "/t", "-F", "pid,tid,time,event,trace"], capture_output=True, text=True).stdout
began, at = {}, collections.defaultdict(lambda: collections.defaultdict(list))
for f in map(str.split, trace.splitlines()):
    pid, now, call = f[0].split("/")[0], float(f[1][:-1]) * 1e6, int(f[4])
    if "enter" in f[2]:
        began[f[0]] = now
    elif f[0] in began:
        n, t, e = int(f[6]), began.pop(f[0]), at[pid]
        if call == WRITE and n > 1: e["entry out" if n >= 256 else "answer out"].append(t)
        if call in READS and n > 1: e["entry in" if n >= 256 else "answer in"].append(now)
        if call == PWRITE and n >= 256: e["write"].append(t)
        if call == SYNC or call == PWRITE and "floor" in line: e["synced"].append(now)
leader = max(at.values(), key=lambda e: len(e["entry out"]))
for e in at.values():
    for times in e.values(): times.sort()
def after(times, t): i = bisect.bisect(times, t); return times[i] if i < len(times) else float("inf")
def before(times, t): return times[bisect.bisect(times, t) - 1]
starts = [t for s, t in zip(leader["entry out"], leader["entry out"][1:]) if after(leader["synced"], s) < t]
steps = collections.defaultdict(list)
for start, end in zip(starts, starts[1:]):
    paths = []
    for e in at.values():
        got = after(e["entry in"], start); wrote = after(e["write"], got); sent = after(e["answer out"], after(e["synced"], wrote))
        if e is not leader and sent < end: paths.append((sent, before(e["synced"], sent), wrote, got))
    if len(paths) >= 2:
        sent, synced, wrote, got = sorted(paths)[1]
        marks = [start, got, wrote, synced, sent, min(after(leader["answer in"], sent), end), end]
        for name, a, b in zip(["out", "to-disk", "disk", "to-answer", "back", "to-next"], marks, marks[1:]): steps[name].append(b - a)
print(line, "|", " ".join(f"{name} {statistics.median(v):.0f}" for name, v in steps.items()))
