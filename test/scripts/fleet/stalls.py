#!/usr/bin/env python3
"""Tells a stall of the machine from one of its disk, and from one of the host's process.

stalls.py FOLDER ADDRESS   runs beside a host until it is ended. FOLDER is on the store's disk, and ADDRESS is for clients.

Ten times a second it sleeps, syncs a block, and sends a PING. It prints when each that was slow began, and its ms.
"""
import os
import socket
import sys
import threading
import time

GAP, SLOW = 0.1, 0.15


def watch(what, probe):
    while True:
        time.sleep(GAP if probe else 0)
        began = time.time()
        probe() if probe else time.sleep(GAP)
        if (took := time.time() - began - (0 if probe else GAP)) > SLOW:
            os.write(1, f"{began:.2f} {what} {took * 1000:.0f}\n".encode())


def sync():
    os.pwrite(file, bytes(4096), 0)
    os.fdatasync(file)


def ping():
    global connection
    try:
        connection = connection or socket.create_connection(tuple(sys.argv[2].rsplit(":", 1)))
        connection.sendall(b"*0\r\n*1\r\n$4\r\nPING\r\n")  # the empty command leads past the door, to the host
        if not connection.recv(64):
            connection = None
    except OSError:  # the host is down, which its log tells
        connection = None


if len(sys.argv) != 3:
    sys.exit(__doc__)
file, connection = os.open(os.path.join(sys.argv[1], "probe"), os.O_CREAT | os.O_WRONLY), None
threading.Thread(target=watch, args=("disk", sync), daemon=True).start()
threading.Thread(target=watch, args=("process", ping), daemon=True).start()
watch("machine", None)
