#!/usr/bin/env python3
"""Makes the record of a run of main-job.sh from its raw reports.

report.py RESULTS OUT   RESULTS has a folder for each machine. BIN, in the environment, is the folder with the run's afloat.
If some machines had two hosts, give each host a folder, and say in MACHINES how many machines there were.

It writes fleet.json and fleet.svg into OUT, and pauses.tsv, which has each long pause with the stalls around it. It prints tables of the rest, and then those of where.py.
"""
import bisect
import collections
import json
import os
import pathlib
import re
import statistics
import subprocess
import sys
import tempfile

import where
from where import table

FAULTY = {"power-cuts", "lost-machine", "repair"}
ROLLING = {"forward", "back", "forward-again", "commit"}
UNMEASURED = {"set-up", "warm-up", "read-back", "blackout"}
LONG_PAUSE_MS, OUTAGE_MS, WINDOW, STARVED_PERCENT = 250, 2000, 10, 25

# A high median, which is that of all the generator's writes in that second, means that the generator was slow and not the cell.
Pause = collections.namedtuple("Pause", "second phase hosts ms generator median_ms generators stalls")


def afloat(*arguments):
    """Returns what the command prints. Its verdict is left to the record."""
    return subprocess.run([os.path.join(os.environ["BIN"], "afloat"), *arguments], stdout=subprocess.PIPE, text=True, check=False).stdout


def merged(files):
    return json.loads(afloat("bench", "merge", "--json", *files))


class Phases:
    """A phase lasts from the beginning of its step until that of the next phase, so no second falls between two."""

    def __init__(self, steps_file):
        self.starts, self.names = [0], ["set-up"]
        for step, began, _, _ in map(str.split, steps_file.read_text().splitlines()):
            name = step.removeprefix("wait:").split(":")[0].removesuffix("-wave")
            if name == "forward" and "back" in self.names:
                name = "forward-again"
            if name not in ("init", "accept", "healthy", "serving", "evacuate", "vouch", "loaded"):
                self.starts.append(int(began))
                self.names.append(name)

    def at(self, second):
        return self.names[bisect.bisect_right(self.starts, second) - 1]

    def split(self, seconds):
        during = {}
        for second in seconds:
            during.setdefault(self.at(second["at"]), []).append(second)
        return during

    def start_of(self, name):
        return self.starts[self.names.index(name)]


def percentile(seconds, percent):
    counts = collections.Counter()
    for second in seconds:
        counts.update(second.get("latencies_us", {}))
    left = counts.total() * percent / 100
    for bound in sorted(counts, key=int):
        if (left := left - counts[bound]) <= 0:
            return round(int(bound) / 1000, 1)
    return 0


def worst_window(seconds):
    return max(percentile(seconds[i:i + WINDOW], 99) for i in range(max(1, len(seconds) - WINDOW + 1)))


def longest_pause(seconds):
    return round(max(s["longest_pause_ms"] for s in seconds))


def median_generators(results, phases):
    """Returns the median, over the generators, of each phase's p99. A generator on a starved machine hardly moves that."""
    p99s = collections.defaultdict(list)
    for file in [*results.glob("*/floor.json"), *results.glob("*/fleet.json")]:
        for name, seconds in phases.split(json.loads(file.read_text())["seconds"]).items():
            p99s[name].append(percentile(seconds, 99))
    return {name: statistics.median_high(values) for name, values in p99s.items()}


def unstarved(run, load):
    """Merges a load's seconds over those generators whose hypervisor took little from them around then. A starved one reports its own delays."""
    merged_at = {}
    for generator in run.generators:
        for s in json.loads("".join(generator.lines(f"{load}.json")) or '{"seconds": []}')["seconds"]:
            if (rows := generator.during(s["at"] - WINDOW, s["at"] + 2)) and max(where.stolen([row]) for row in rows) < STARVED_PERCENT:
                into = merged_at.setdefault(s["at"], {"at": s["at"], "generators": 0, "failed": 0, "longest_pause_ms": 0, "latencies_us": collections.Counter()})
                into.update(generators=into["generators"] + 1, failed=into["failed"] + s["failed"], longest_pause_ms=max(into["longest_pause_ms"], s["longest_pause_ms"]))
                into["latencies_us"].update(s.get("latencies_us", {}))
    return [merged_at[at] for at in sorted(merged_at)]


def stalls_of(machine):
    """Returns when each of a machine's stalls began, what stalled, and for how many ms."""
    file = machine / "stalls"
    return [(float(at), what, int(ms)) for at, what, ms in map(str.split, file.read_text().splitlines())] if file.exists() else []


def long_pauses(results, operator, phases):
    """Yields a Pause for each second and cell with a long pause. It names the longest stall of each kind there, and on the generators that saw it."""
    hosts = {int(log.stem.split("-")[1]): stalls_of(log.parent) for log in results.glob("*/host-*.log")}
    cells = {p["group"]: tuple(sorted(p["hosts"])) for p in json.loads((operator / "directory.json").read_text())["groups"]}
    pauses = collections.defaultdict(list)
    for file in results.glob("*/fleet.json"):
        own = [(at, f"generator's {what}", ms) for at, what, ms in stalls_of(file.parent)]
        for s in json.loads(file.read_text())["seconds"]:
            if s["longest_pause_ms"] > LONG_PAUSE_MS:
                pauses[s["at"], cells[s["paused_group"]]].append((round(s["longest_pause_ms"]), file.parent.name, s["p50_ms"], own))
    for (second, cell), seen in sorted(pauses.items()):
        pause, generator, median, own = max(seen)
        longest = {}
        for place, stalls in [("", own), *((f" on {host}", hosts.get(host, [])) for host in cell)]:
            for at, what, ms in stalls:
                if at < second + 1 and at + ms / 1000 > second - pause / 1000:
                    longest[what] = max(longest.get(what, (0, "")), (ms, place))
        stalls = ", ".join(f"{what} {ms}{place}" for what, (ms, place) in sorted(longest.items()))
        yield Pause(second, phases.at(second), f"{cell[0]} to {cell[-1]}", pause, generator, round(median), len(seen), stalls)


def stored_bytes(samples_file, until):
    """Sums each host's last sample before some time."""
    samples = (json.loads(line) for line in samples_file.read_text().splitlines(keepends=True) if line.endswith("\n"))
    return sum({s["host"]: s["store"] for s in samples if s["at"] <= until}.values())


def blackout_seconds(run, seconds):
    """Returns the time from the last host's start until no group paused any more, or None if there was no blackout.

    Leaders come much sooner, since they are elected before their state machines are loaded.
    """
    if not seconds:
        return None
    started = max(s.began for m in run.hosts.values() for s in m.stages if s.name == "start")
    return round(max(s["at"] + 1 for s in seconds if s["longest_pause_ms"] > OUTAGE_MS) - started)


def failed_requests(report, phases):
    excused = sum(s["failed"] for s in report["seconds"] if phases.at(s["at"]) == "blackout")
    return report["checks"]["unread"] + sum(p["failed"] for p in report["phases"]) - excused


def plot(fleet, phases, file):
    seconds = [s | {"phase": phases.at(s["at"])} for s in fleet["seconds"] if phases.at(s["at"]) not in UNMEASURED]
    with tempfile.NamedTemporaryFile("w") as named:
        json.dump(fleet | {"seconds": seconds}, named)
        named.flush()
        afloat("bench", "merge", named.name, "--plot", file)


def main(results, out):
    operator = next(results.glob("*/steps.tsv")).parent
    phases, directory = Phases(operator / "steps.tsv"), json.loads((operator / "directory.json").read_text())
    floor, fleet, ballast = (merged(results.glob(f"*/{name}.json")) for name in ("floor", "fleet", "ballast"))
    during = {"floor": phases.split(floor["seconds"])["floor"]} | phases.split(fleet["seconds"])
    run, medians = where.Run(results), median_generators(results, phases)

    table(["phase", "seconds", "writes/s", "p50", "p90", "p99", "p99.9", "median generator's p99", "worst 10 s p99", "longest pause", "failed"], (
        [name, len(seconds), sum(s["writes"] for s in seconds) // len(seconds), *(percentile(seconds, p) for p in (50, 90, 99, 99.9)),
         medians[name], worst_window(seconds), longest_pause(seconds), sum(s["failed"] for s in seconds)] for name, seconds in during.items()))
    table(["unstarved generators", "how many", "p50", "p99", "worst 10 s p99", "longest pause", "failed"], (
        [name, statistics.median(s["generators"] for s in seconds), percentile(seconds, 50), percentile(seconds, 99), worst_window(seconds), longest_pause(seconds),
         sum(s["failed"] for s in seconds)] for name, seconds in phases.split(unstarved(run, "floor") + unstarved(run, "fleet")).items() if name not in ("set-up", "warm-up")))
    table(["load", "generators", "answers", "wrong", "keys read back", "unread"], (
        [name, r["generators"], *(r["checks"][count] for count in ("answers", "wrong", "read_back", "unread"))]
        for name, r in (("floor", floor), ("traffic", fleet), ("ballast", ballast))))
    where.print_all(run)
    with open(out / "pauses.tsv", "w") as file:
        for row in (Pause._fields, *long_pauses(results, operator, phases)):
            print(*row, sep="\t", file=file)

    measured = {name: seconds for name, seconds in during.items() if name not in UNMEASURED | {"floor"}}
    whole = [s for seconds in measured.values() for s in seconds]
    record = {
        "commit": re.search(r"\b[0-9a-f]{7,}\S*?(?=[\s,)])", afloat("--version")).group(),
        "machines": int(os.environ.get("MACHINES") or sum(machine.is_dir() for machine in results.iterdir())),
        "hosts": len({host for group in directory["groups"] for host in group["hosts"]}),
        "groups": len(directory["groups"]),
        "writes_per_s": round(sum(s["writes"] for s in whole) / len(whole)),
        "stored_gb": round(stored_bytes(operator / "samples.jsonl", phases.start_of("forward")) / 1e9, 1),
        "wrong": sum(r["checks"]["wrong"] for r in (fleet, ballast)),
        "failed": sum(failed_requests(r, phases) for r in (fleet, ballast)),
        "floor_p99_ms": percentile(during["floor"], 99),
        "rest_p99_ms": percentile(during["rest-v1"], 99),
        "rollout_worst_10s_p99_ms": max(worst_window(measured[name]) for name in ROLLING & measured.keys()),
        "longest_pause_without_faults_ms": max(longest_pause(measured[name]) for name in measured.keys() - FAULTY),
        "longest_pause_ms": longest_pause(whole),
        "slowest_migration_s": max(v.steps[-1].ended - v.steps[0].began for visits in run.rollouts.values() for v in visits),
        "blackout_s": blackout_seconds(run, during.get("blackout")),
    }
    (out / "fleet.json").write_text(json.dumps(record, indent=2) + "\n")
    plot(fleet, phases, out / "fleet.svg")
    if record["wrong"] or record["failed"]:
        sys.exit(f"{record['wrong']} answers were wrong, and {record['failed']} requests failed")


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*map(pathlib.Path, sys.argv[1:]))
