#!/usr/bin/env python3
"""Prints what a machine spends its time on, a row every two seconds, until it is ended.

machine.py FOLDER [ADMIN_ADDRESS]   FOLDER is on the disk under test. With an address, each row has that host's own figures too.

A column holds the growth since the row before, unless it is in LEVELS. Times are in ms, summed over the cores, and sizes in KiB.
"""
import collections
import contextlib
import http.client
import os
import pathlib
import sys
import time

import admin

PERIOD, TICK_MS, KERNEL_THREAD = 2, 1000 // os.sysconf("SC_CLK_TCK"), 0x200000
PROCESSOR = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
PROGRAMS = ("ours_user", "ours_system", "door", "probes", "others")
DISK = {"disk_reads": (0, 1), "disk_read": (2, 0.5), "disk_writes": (4, 1), "disk_written": (6, 0.5), "disk_busy": (9, 1), "disk_flushes": (15, 1)}
NETWORK = {"received": (0, 1 / 1024), "packets_in": (1, 1), "sent": (8, 1 / 1024), "packets_out": (9, 1)}
METRICS = {
    "afloat_sync_seconds_sum": ("sync_ms", 1000), "afloat_sync_seconds_count": ("syncs", 1), "afloat_synced_bytes_total": ("synced", 1 / 1024),
    "afloat_commit_seconds_sum": ("commit_ms", 1000), "afloat_commit_seconds_count": ("commits", 1),
    "afloat_peer_sent_messages_total": ("messages", 1), "afloat_elections_total": ("elections", 1), "go_gc_duration_seconds_count": ("collections", 1),
    "afloat_copied_bytes_total": ("copied", 1 / 1024), "afloat_verified_bytes_total": ("verified", 1 / 1024),
    "afloat_replicas": ("replicas", 1), "afloat_replicas_leading": ("leading", 1), "afloat_replicas_leaderless": ("leaderless", 1),
    "afloat_store_bytes": ("store_mb", 1e-6), "afloat_mirror_bytes": ("mirror_mb", 1e-6), "afloat_budget_bytes_per_second": ("budget_mb", 1e-6),
    "process_resident_memory_bytes": ("resident_mb", 1e-6),
}
LEVELS = {"at", "available_mb", "replicas", "leading", "leaderless", "store_mb", "mirror_mb", "budget_mb", "resident_mb"}
COLUMNS = ("at", *PROCESSOR, *PROGRAMS, "cpu_pressure", "io_pressure", "memory_pressure", *DISK, *NETWORK, "resent", "major_faults", "available_mb",
           *(name for name, _ in METRICS.values()))


def read(path):
    try:
        return pathlib.Path(path).read_text()
    except OSError:  # a process that has ended, or a figure that this kernel or this disk does not keep
        return ""


def after(text, word):
    return int(text.partition(word)[2].split(None, 1)[0]) if word in text else 0


def scaled(fields, columns):
    return {name: int(fields[at]) * unit for name, (at, unit) in columns.items() if at < len(fields)}


def kernel(device):
    figures = collections.Counter({name: int(ticks) * TICK_MS for name, ticks in zip(PROCESSOR, read("/proc/stat").split()[1:])})
    figures.update({f"{what}_pressure": after(read(f"/proc/pressure/{what}"), "total=") / 1000 for what in ("cpu", "io", "memory")})
    figures.update(scaled(read(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").split(), DISK))
    cards = [line.split(":")[1].split() for line in read("/proc/net/dev").splitlines()[2:] if not line.strip().startswith("lo:")]
    figures.update(scaled(max(cards, key=lambda card: int(card[0]), default=[]), NETWORK))  # A tunnel's bytes pass two cards, and count once.
    tcp = dict(zip(*(line.split() for line in read("/proc/net/snmp").splitlines() if line.startswith("Tcp:"))))
    figures.update(resent=int(tcp["RetransSegs"]), major_faults=after(read("/proc/vmstat"), "pgmajfault"),
                   available_mb=after(read("/proc/meminfo"), "MemAvailable:") / 1000)
    return figures


class Programs:
    """Sums the processor time of Afloat or the floor, of doors, of these scripts, and of all other programs, such as a network's tunnels."""

    def __init__(self):
        self.kernel_threads, self.last, self.total = set(), {}, collections.Counter()

    def count(self):
        now = {}
        for pid in set(filter(str.isdigit, os.listdir("/proc"))) - self.kernel_threads:
            rest = read(f"/proc/{pid}/stat").rpartition(")")[2]
            if not (fields := rest.split()):
                continue
            if int(fields[6]) & KERNEL_THREAD:
                self.kernel_threads.add(pid)
                continue
            now[pid] = int(fields[11]) * TICK_MS, int(fields[12]) * TICK_MS
            user, system = (max(0, ms - before) for ms, before in zip(now[pid], self.last.get(pid, (0, 0))))
            if not user + system:
                continue
            words = read(f"/proc/{pid}/cmdline").split("\0")
            if not os.path.basename(words[0]).startswith(("afloat", "cellfloor")):
                self.total["probes" if any(word.startswith("./") and word.endswith(".py") for word in words) else "others"] += user + system
            elif "door" in words[1:2]:
                self.total["door"] += user + system
            else:
                self.total.update(ours_user=user, ours_system=system)
        self.last = now
        return self.total


def host(address):
    figures = collections.Counter()
    with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(admin.connect(address, 1)) as port:
        port.request("GET", "/metrics")
        for line in port.getresponse().read().decode().splitlines():
            if metric := METRICS.get(line.split(" ", 1)[0].split("{")[0]):
                figures[metric[0]] += float(line.rsplit(" ", 1)[1]) * metric[1]
    return figures


def main(folder, address=None):
    device, programs, last = os.stat(folder).st_dev, Programs(), {}
    print(*COLUMNS, sep="\t")
    while True:
        now = {"at": time.time(), **kernel(device), **programs.count(), **(host(address) if address else {})}
        if last:  # A counter that has fallen is that of a new process.
            grown = {name: value - last.get(name, 0) if name not in LEVELS and value >= last.get(name, 0) else value for name, value in now.items()}
            print(*(round(grown.get(name, 0)) for name in COLUMNS), sep="\t", flush=True)
        last |= now
        time.sleep(PERIOD)


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    main(*sys.argv[1:])
