#!/usr/bin/env python3
"""Prints where the time of a run of main-job.sh went: each phase beside its limit, its tail, and what the machines did meanwhile.

where.py RESULTS   RESULTS has a folder for each machine, as for report.py. VALUES_MB, in the environment, is that of the run.

A limit is counted from the median machine, as hardware.py measured it, and from V, the values that a host holds.
"""
import bisect
import collections
import csv
import datetime
import itertools
import json
import math
import os
import pathlib
import re
import statistics
import sys
import typing

from machine import PERIOD, PROCESSOR

DAY, ZONES = 86400, 5
SHARES = {
    "Afloat, user": ["ours_user", "door"], "Afloat, kernel": ["ours_system"], "network's programs and interrupts": ["others", "softirq", "irq"],
    "probes": ["probes"], "waiting for the disk": ["iowait"], "stolen": ["steal"], "idle": ["idle"],
}
USE = [*SHARES, "kernel's threads", "disk busy", "MB/s read", "MB/s written", "MB/s sent"]
Row = dict[str, int]
Stage = collections.namedtuple("Stage", "name began ended")
Phase = collections.namedtuple("Phase", "name began ended finished limit counted")  # finished has the seconds after which each machine had
Visit = collections.namedtuple("Visit", "host wave steps")  # steps are the Stages that a rollout took on one host


def table(heading, rows):
    def text(cell):
        return cell if isinstance(cell, str) else f"{cell:.3g}" if isinstance(cell, float) and cell < 100 else f"{round(cell):,}"

    print("\n|", " | ".join(heading), "|\n" + "|---" * len(heading) + "|")
    for row in rows:
        print("|", " | ".join(map(text, row)), "|")


def tail(values):
    """Returns the median, the 90th percentile and the greatest."""
    ordered = sorted(values)
    return [ordered[math.ceil(len(ordered) * share) - 1] for share in (0.5, 0.9, 1)]


class Machine:
    def __init__(self, folder):
        self.folder, self.name = folder, folder.name
        self.stages = [Stage(words[2], float(words[0]), float(words[1])) for words in map(str.split, self.lines("stages"))]
        self.rows: list[Row] = [{name: int(value) for name, value in row.items()} for row in csv.DictReader(self.lines("machine.tsv"), delimiter="\t")
                                if all(str(value).isdigit() for value in row.values())]
        for before, row in zip([None, *self.rows], self.rows):  # A starved machine's samples are late, and one that lost power has a gap.
            row["ms"] = 1000 * (row["at"] - before["at"] if before and row["at"] - before["at"] <= 4 * PERIOD else PERIOD)
        self.hardware = json.loads("".join(self.lines("hardware.json")) or "{}")

    def lines(self, name):
        return (self.folder / name).read_text().splitlines() if (self.folder / name).exists() else []

    def during(self, began, ended):
        first, last = (bisect.bisect_right(self.rows, at + PERIOD / 2, key=lambda row: row["at"]) for at in (began, ended))
        return self.rows[first:last]

    def first(self, began, ended, holds: typing.Callable[[Row], bool]):
        """Returns the seconds until a sample first shows something, or until the end."""
        return min([row["at"] for row in self.during(began, ended) if holds(row)] + [ended]) - began

    def moved(self, began, ended, column):
        """Returns the seconds until a column had 98% of its sum."""
        rows = self.during(began, ended)
        whole = sum(row[column] for row in rows)
        return next((min(row["at"], ended) for row, part in zip(rows, itertools.accumulate(r[column] for r in rows)) if part >= 0.98 * whole), ended) - began


def use(rows):
    """Returns the columns of USE: percent of the cores' time, of the time on the clock, and rates."""
    total = collections.Counter()
    for row in rows:
        total.update(row)
    if not (cores_ms := sum(total[name] for name in PROCESSOR)):
        return ["-"] * len(USE)
    shares, ms = [100 * sum(total[name] for name in names) / cores_ms for names in SHARES.values()], total["ms"]
    return [*map(round, shares), max(0, round(100 - sum(shares))), round(100 * total["disk_busy"] / ms),
            *(total[name] * 1.024 / ms for name in ("disk_read", "disk_written", "sent"))]


def stolen(rows):
    return use(rows)[USE.index("stolen")]


def rollouts(operator):
    """Returns the Visits of forward, back and forward again."""
    began = iter(int(line.split()[1]) for line in operator.lines("steps.tsv"))
    found = collections.defaultdict(list)
    zones = {host["id"]: host["zone"] for host in json.loads((operator.folder / "directory.json").read_text())["hosts"]}
    for text, at in zip(re.split(r"^== ", (operator.folder / "rollout.log").read_text(), flags=re.M)[1:], began):
        name = text.split()[0].removesuffix("-wave")
        name, steps = "forward again" if name == "forward" and "back" in found else name, collections.defaultdict(list)
        for hours, minutes, seconds, host, step in re.findall(r"^(\d\d):(\d\d):(\d\d) host (\d+): ([\w-]+)", text, re.M):
            now = at + (int(hours) * 3600 + int(minutes) * 60 + int(seconds) - at) % DAY
            if step != "done":
                steps[host].append((step, now))
            elif taken := steps.pop(host, None):
                wave = "canary" if not steps and name not in found else f"zone {zones.get(int(host), 'of a spare')}"
                found[name].append(Visit(int(host), wave, [Stage(s, start, end) for (s, start), (_, end) in zip(taken, [*taken[1:], ("", now)])]))
    return found


class Run:
    def __init__(self, results):
        machines = [Machine(folder) for folder in sorted(results.iterdir()) if folder.is_dir()]
        self.hosts = {int(log.stem.split("-")[1]): m for m in machines for log in m.folder.glob("host-*.log")}
        self.generators = [m for m in machines if m.lines("fleet.log")]
        self.operator = next(m for m in machines if m.lines("steps.tsv"))
        self.steps = [Stage(words[0], int(words[1]), int(words[2])) for words in map(str.split, self.operator.lines("steps.tsv"))]
        self.rollouts = rollouts(self.operator)
        measured = [m.hardware for m in self.hosts.values() if m.hardware]
        self.hardware = {name: sorted(h[name] for h in measured) for name in measured[0] if name not in ("machine", "cores")}

    def step(self, name):
        return next((s for s in self.steps if s.name == name or s.name.startswith(f"wait:{name}:")), None)

    def stage(self, name, machines):
        """Returns when the first of the machines began a stage, and when each ended it."""
        stages = {m: s for m in machines for s in m.stages if s.name == name}
        return min(s.began for s in stages.values()), {m: s.ended for m, s in stages.items()}

    def start(self):
        """Each host is timed from its own start, since the commands do not reach all machines at once."""
        began, took = {}, {}
        for host, m in self.hosts.items():
            served = re.search(r"^time=(\S+) level=INFO msg=serving", "\n".join(m.lines(f"host-{host}.log")), re.M)
            if m.hardware and served:
                began[m] = next(s.began for s in m.stages if s.name == "start")
                took[m] = datetime.datetime.fromisoformat(served.group(1)).timestamp() - began[m]
        return min(began.values()), min(began.values()) + max(took.values()), took

    def phases(self):
        speed, v = {name: statistics.median(values) for name, values in self.hardware.items()}, float(os.environ.get("VALUES_MB", 2750))
        read, write, hashed, sent = (v / speed[f"{name}_mb_s"] for name in ("read", "write", "hash", "network"))
        round_trip = (speed["round_trip_ms"] + speed["sync_ms"]) / 1000

        def each(began, ended, finished):
            return began, ended, {m: finished(m) for m in self.hosts.values() if any(row["replicas"] for row in m.during(began, ended + 2 * PERIOD))}

        def serving(row):
            return row["replicas"] > 0 and row["leaderless"] == 0

        yield Phase("start", *self.start(), 30 / speed["read_mb_s"] + speed["sync_ms"] / 1000, "read a program of 30 MB, and sync once")
        _, began, ended = self.step("init")
        yield Phase("found", *each(began, ended, lambda m: m.first(began, ended, serving)), 5 * round_trip, "five round trips, each with a sync")
        began, ends = self.stage("fill", self.generators)
        ended = max(ends.values())
        yield Phase("fill", *each(began, ended, lambda m: m.moved(began, ended, "synced")), 2 * max(sent, write), "2 V through each host's network")
        for name, visits in self.rollouts.items():
            began, ended = min(v.steps[0].began for v in visits), max(v.steps[-1].ended for v in visits)
            waves = min(ZONES, len({v.wave for v in visits})) if name == "forward" else 1
            one, how = (max(3 * read + write, 2 * hashed), "read V, write it, and read and hash both copies") if name == "forward" else (max(read, hashed), "read and hash V")
            yield Phase(name, began, ended, {self.hosts[v.host]: v.steps[-1].ended - began for v in visits}, waves * one, f"{waves} zone(s) in turn: {how}")
        _, began, ended = self.step("commit")
        yield Phase("commit", *each(began, ended, lambda m: m.first(began, ended, lambda row: row["replicas"] > 0 and row["mirror_mb"] == 0)), hashed, "hash V")
        if blackout := self.step("blackout"):
            began = min(s.began for m in self.hosts.values() for s in m.stages if s.name == "start" and s.began > blackout.began)
            _, _, loaded = each(began, self.steps[-1].ended, lambda m: m.moved(began, self.steps[-1].ended, "disk_read"))
            yield Phase("blackout", began, began + max(loaded.values()), loaded, max(read, hashed), "read and hash V; a host has finished when it has read its store")
        began, ends = self.stage("read-back", self.generators)
        yield Phase("read-back", began, max(ends.values()), {m: at - began for m, at in ends.items()}, sent / ZONES, "V / 5 through each host's network")

    def use_of(self, machines, began, ended):
        return use([row for m in machines for row in m.during(began, ended)])


def print_phases(run):
    phases = list(run.phases())
    table(["phase", "seconds", "limit", "times the limit", "half had finished", "90%", "the last", "the limit is"],
          ([p.name, p.ended - p.began, p.limit, (p.ended - p.began) / p.limit, *tail(p.finished.values()), p.counted] for p in phases))
    spans = [(p.name, p.began, p.began + tail(p.finished.values())[1]) for p in phases]
    spans += [(s.name.split(":")[1], s.began, s.ended) for s in run.steps if re.match("wait:(floor|rest|load)", s.name)]
    spans.sort(key=lambda span: span[1])
    for who, machines in (("hosts", run.hosts.values()), ("generators", run.generators), ("operator", [run.operator])):
        table([f"{who}, up to the 90%", *USE], ([name, *run.use_of(machines, began, ended)] for name, began, ended in spans))

    def last_tenth(p):
        order = sorted(p.finished, key=p.finished.get)
        groups = order[:(len(order) + 1) // 2], order[-math.ceil(len(order) / 10):]
        return [p.name, order[-1].name, *(stolen([row for m in group for row in m.during(p.began, p.ended)]) for group in (*groups, order[-1:]))]

    table(["phase", "the last", "% stolen from the first half", "from the last tenth", "from the last"], map(last_tenth, phases))


def print_rollouts(run):
    def rows_of(visit, steps):
        return [row for s in steps for row in run.hosts[visit.host].during(s.began, s.ended)]

    def seconds(steps):
        return sum(s.ended - s.began for s in steps)

    def by_name(visit):
        return {name: [s for s in visit.steps if s.name == name] for name in dict.fromkeys(s.name for s in visit.steps)}

    steps, waves = [], []
    for name, visits in run.rollouts.items():
        for step in dict.fromkeys(s.name for v in visits for s in v.steps):
            taken = [(v, by_name(v).get(step, [])) for v in visits]
            steps.append([f"{name}: {step}", *tail(seconds(s) for _, s in taken), *use([row for v, s in taken for row in rows_of(v, s)])])
        for wave in dict.fromkeys(v.wave for v in visits):
            members = [v for v in visits if v.wave == wave]
            began, last = min(v.steps[0].began for v in members), max(members, key=lambda v: v.steps[-1].ended)
            longest, spent = max(by_name(last).items(), key=lambda item: seconds(item[1]))
            waves.append([f"{name}, {wave}", len(members), *tail(v.steps[-1].ended - began for v in members), str(last.host), f"{longest} {seconds(spent)}",
                          stolen(rows_of(last, last.steps)), stolen([row for v in members for row in rows_of(v, v.steps)])])
    table(["a host's step", "median, s", "90%", "longest", *USE], steps)
    table(["wave", "hosts", "half had finished", "90%", "the last", "which was", "its longest step, s", "% stolen from it", "from all"], waves)


def print_all(run):
    table(["hardware", "least", "median", "greatest"], ([name, values[0], statistics.median(values), values[-1]] for name, values in run.hardware.items()))
    print_phases(run)
    print_rollouts(run)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    print_all(Run(pathlib.Path(sys.argv[1])))
