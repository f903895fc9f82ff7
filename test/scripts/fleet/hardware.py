#!/usr/bin/env python3
"""Measures what a host's machine can do with nothing else to do, and prints that as JSON. The limit of each phase is counted from it.

hardware.py FOLDER CLUSTER_FILE ID   FOLDER is on the disk under test. Run it for every host at once.

For the network it listens on the host's Raft port, and sends to the next host of its cell while the one before sends to it.
"""
import hashlib
import json
import mmap
import os
import socket
import statistics
import sys
import threading
import time

MIB, SECONDS, MOST_MIB, ROUNDS = 1 << 20, float(os.environ.get("HARDWARE_SECONDS", 3)), 128, 200


def megabytes_a_second(move):
    """Repeats a move of one MiB, at offsets that go round."""
    began, moved = time.monotonic(), 0
    while (took := time.monotonic() - began) < SECONDS:
        move(moved % MOST_MIB * MIB)
        moved += 1
    return round(moved * MIB / took / 1e6)


def median_ms(action):
    took = []
    for _ in range(ROUNDS):
        began = time.monotonic()
        action()
        took.append(time.monotonic() - began)
    return round(statistics.median(took) * 1000, 3)


def disk(folder, block):
    file = os.open(folder, os.O_TMPFILE | os.O_RDWR | os.O_DIRECT | os.O_DSYNC)
    figures = {"write_mb_s": megabytes_a_second(lambda at: os.pwrite(file, block, at))}
    size = os.fstat(file).st_size
    figures["read_mb_s"] = megabytes_a_second(lambda at: os.preadv(file, [block], at % size))
    figures["sync_ms"] = median_ms(lambda: os.pwrite(file, memoryview(block)[:4096], 0))
    os.close(file)
    return figures


def echo_and_swallow(listener):
    peer, room = listener.accept()[0], bytearray(MIB)
    for _ in range(ROUNDS):
        peer.sendall(peer.recv(1))
    while peer.recv_into(room):
        pass


def network(own, neighbour, block):
    receiver = threading.Thread(target=echo_and_swallow, args=(socket.create_server(own),), daemon=True)
    receiver.start()
    while (peer := socket.socket()).connect_ex(neighbour):
        time.sleep(0.2)
    figures = {"round_trip_ms": median_ms(lambda: peer.send(b".") and peer.recv(1)), "network_mb_s": megabytes_a_second(lambda _: peer.sendall(block))}
    peer.close()
    receiver.join()
    return figures


def main(folder, cluster_file, host_id):
    with open(cluster_file) as text:
        addresses = [(name, int(port)) for name, port in (host["raft"].rsplit(":", 1) for host in json.load(text)["hosts"])]
    at, block = int(host_id) - 1, mmap.mmap(-1, MIB)  # Direct writes need an aligned block.
    block.write(os.urandom(MIB))
    print(json.dumps({
        "machine": socket.gethostname(), "cores": os.cpu_count(), **network(addresses[at], addresses[at - at % 5 + (at + 1) % 5], block),
        **disk(folder, block), "hash_mb_s": megabytes_a_second(lambda _: hashlib.sha256(block)),
    }))


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    main(*sys.argv[1:])
