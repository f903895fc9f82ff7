#!/usr/bin/env python3
"""Tells a stall of the machine from one of its disk, of its network, and of the host's process.

stalls.py                          watches the machine alone, until it is ended
stalls.py FOLDER CLUSTER_FILE ID   runs beside that host. FOLDER is on the store's disk.

Ten times a second it sleeps, syncs a block, and asks the host's process whether it runs. Five times a second it knocks at a
closed port on the next machine of its cell, where the kernel alone answers. It prints when each that was slow began, and its ms.
It does the same for time that the hypervisor withheld, and for TCP's retransmission timeouts, which last 200 ms at least.
"""
import contextlib
import http.client
import json
import os
import socket
import sys
import threading
import time

from admin import connect

GAP, SLOW, CLOSED_PORT = 0.1, 0.1, 9


def note(began, what, seconds):
    os.write(1, f"{began:.2f} {what} {seconds * 1000:.0f}\n".encode())


def watch(what, probe, gap=GAP, usual=0):
    while True:
        time.sleep(gap)
        began = time.time()
        with contextlib.suppress(OSError):
            probe()
        if (took := time.time() - began - usual) > SLOW:
            note(began, what, took)


def counters():
    """Returns the ms that the hypervisor has withheld from a processor, and how often TCP has waited out a retransmission timeout."""
    with open("/proc/stat") as processors, open("/proc/net/netstat") as network:
        tcp = dict(zip(network.readline().split(), network.readline().split()))
        return int(processors.readline().split()[8]) * 1000 // os.sysconf("SC_CLK_TCK") // os.cpu_count(), int(tcp["TCPTimeouts"])


def watch_counters():
    before = counters()
    while True:
        time.sleep(2 * GAP)
        now = counters()
        if (stolen := now[0] - before[0]) > 1000 * SLOW:
            note(time.time() - stolen / 1000, "stolen", stolen / 1000)
        if now[1] > before[1]:
            note(time.time() - 3 * GAP, "retransmission", 2 * GAP)
        before = now


def sync(file):
    os.pwrite(file, bytes(4096), 0)
    os.fdatasync(file)


def ask(admin):
    try:
        admin.request("GET", "/healthz")
        admin.getresponse().read()
    except (OSError, http.client.HTTPException):  # the host is down, which its log tells
        admin.close()


def watch_host(folder, cluster_file, host_id):
    with open(cluster_file) as text:
        hosts = json.load(text)["hosts"]
    file = os.open(os.path.join(folder, "probe"), os.O_CREAT | os.O_WRONLY)
    probes = [("disk", lambda: sync(file))]
    if (at := int(host_id) - 1) < len(hosts):  # a spare is not listed
        admin = connect(hosts[at]["admin"])
        neighbour = socket.gethostbyname(hosts[min(at - at % 5 + (at + 1) % 5, len(hosts) - 1)]["admin"].rsplit(":", 1)[0])
        probes.append(("process", lambda: ask(admin)))
        probes.append(("network", lambda: socket.create_connection((neighbour, CLOSED_PORT), 5).close(), 2 * GAP))
    for probe in probes:
        threading.Thread(target=watch, args=probe, daemon=True).start()


if len(sys.argv) == 4:
    watch_host(*sys.argv[1:])
elif len(sys.argv) != 1:
    sys.exit(__doc__)
threading.Thread(target=watch_counters, daemon=True).start()
watch("machine", lambda: time.sleep(GAP), 0, GAP)
