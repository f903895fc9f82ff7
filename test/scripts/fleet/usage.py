#!/usr/bin/env python3
"""What the hosts use, from their /metrics.

usage.py sample CLUSTER_FILE SECONDS >samples.jsonl   scrapes every host that often, until it is ended
usage.py table samples.jsonl steps.tsv                prints a row for each step that drive.sh took
"""
import collections
import concurrent.futures
import http.client
import json
import statistics
import sys
import time

import admin

METRICS = {
    "process_start_time_seconds": "born",
    "process_cpu_seconds_total": "cpu",
    "process_resident_memory_bytes": "memory",
    "process_open_fds": "files",
    "afloat_peers_connected": "peers",
    "afloat_peer_sent_messages_total": "messages",
    "afloat_peer_sent_bytes_total": "sent",
    "afloat_store_bytes": "store",
    "afloat_mirror_bytes": "mirror",
    "afloat_replicas": "replicas",
    "afloat_store_free_bytes": "free",
    "afloat_mirror_evicted": "evicted",
    "afloat_budget_bytes_per_second": "budget",
}


def scrape(host):
    """Returns a host's figures, each summed over its labels, or None if it is down."""
    connection = admin.connect(host["admin"], 2)
    try:
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()
    figures = dict.fromkeys(METRICS.values(), 0) | {"host": host["id"], "at": round(time.time(), 2)}
    for line in lines:
        if name := METRICS.get(line.split("{")[0].split(" ")[0]):
            figures[name] += float(line.rsplit(" ", 1)[1])
    return figures if figures["replicas"] else None


def sample(cluster_file, seconds):
    with open(cluster_file) as file:
        hosts = json.load(file)["hosts"]
    with concurrent.futures.ThreadPoolExecutor(64) as pool:
        while True:
            for figures in filter(None, pool.map(scrape, hosts)):
                print(json.dumps(figures), flush=True)
            time.sleep(float(seconds))


def rates(samples, name):
    """Returns a counter's growth a second, between every two samples in a row of one process."""
    last, found = {}, []
    for s in samples:
        before = last.get((s["host"], s["born"]))
        if before and s[name] >= before[name]:
            found.append((s[name] - before[name]) / (s["at"] - before["at"]))
        last[s["host"], s["born"]] = s
    return found or [0]


def describe(samples):
    """Gives medians over hosts and time, and after a slash the highest."""
    def both(values, unit, digits=0):
        return f"{statistics.median(values) / unit:,.{digits}f} / {max(values) / unit:,.{digits}f}"

    disk = collections.defaultdict(float)
    for s in samples:
        disk[s["host"]] = max(disk[s["host"]], s["store"])
    return [
        both(rates(samples, "cpu"), 1, 2),
        both([s["memory"] for s in samples], 1e6),
        both(disk.values(), 1e6),
        f"{sum(disk.values()) / 1e9:,.1f}",
        f"{min(s['free'] for s in samples) / 1e6:,.0f}",
        both([s["peers"] for s in samples], 1),
        both([s["files"] for s in samples], 1),
        both(rates(samples, "messages"), 1),
        both(rates(samples, "sent"), 1e3),
    ]


def table(samples_file, steps_file):
    with open(samples_file) as file:
        samples = [json.loads(line) for line in file if line.endswith("\n")]
    print("| step | seconds | runs | cores | memory, MB | authority, MB | all authorities, GB | least free, MB | peers | open files | messages/s | sent, kB/s |")
    print("|---" * 12 + "|")
    with open(steps_file) as file:
        for step, began, ended, runs in map(str.split, file):
            if during := [s for s in samples if int(began) <= s["at"] <= int(ended)]:
                print("|", " | ".join([step, str(int(ended) - int(began)), runs, *describe(during)]), "|")


if __name__ == "__main__":
    if len(sys.argv) != 4 or sys.argv[1] not in ("sample", "table"):
        sys.exit(__doc__)
    {"sample": sample, "table": table}[sys.argv[1]](*sys.argv[2:])
