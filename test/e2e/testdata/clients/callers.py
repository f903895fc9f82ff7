"""Runs redis-py with its default options, for test/e2e/stock_test.go, which describes the workload and the report.

usage: callers.py HOST PORT CALLERS [CA_FILE PASSWORD]
"""
import collections
import json
import logging
import random
import sys
import threading
import time

from redis.cluster import RedisCluster

logging.disable(logging.CRITICAL)  # it logs each redirect as an exception
host, port, callers, *secure = sys.argv[1:]
options = dict(ssl=True, ssl_ca_certs=secure[0], password=secure[1]) if secure else {}
client = RedisCluster(host=host, port=int(port), **options)
stopping = threading.Event()
answers, problems, splits = [], [], []


def watch_routing(pipeline):
    """Returns the hosts that each key is sent to, filled in as the pipeline runs. It changes nothing.

    redis-py looks each command up in a map that its other threads may change meanwhile, so it can
    send one key's commands to two hosts at once. No server can put those in order.
    """
    hosts, determine = collections.defaultdict(set), pipeline._determine_nodes

    def watching(*args, **kwargs):
        nodes = determine(*args, **kwargs)
        if "node_flag" in kwargs:  # the first sending; retries, which go one by one, say nodes_flag
            hosts[args[1]].add(nodes[0].name)
        return nodes

    pipeline._determine_nodes = watching
    return hosts


def right(added, got, want, split):
    """Demands the exact answers, except that a key which went out on two connections may count in any order."""
    for key in added:
        sums, wanted = ([n for k, n in zip(added, replies) if k == key] for replies in (got, want))
        if (sorted(sums) if key in split else sums) != wanted:
            return False
    return got[-1] == want[-1] or added[0] in split and want[0] - 1 <= got[-1] <= want[-1]


def call(caller):
    counts = collections.Counter()
    while not stopping.is_set():
        keys = [f"redis-py:{caller}:{n}" for n in random.sample(range(1000), 4)]
        pipeline, want = client.pipeline(), []
        for key in keys + keys[:2]:
            pipeline.incr(key)
            counts[key] += 1
            want.append(counts[key])
        pipeline.get(keys[0])
        want.append(counts[keys[0]])
        hosts = watch_routing(pipeline)
        try:
            got = [int(reply or 0) for reply in pipeline.execute()]
            split = [key for key in keys if len(hosts[key]) > 1]
            splits.extend(split)
            if not right(keys + keys[:2], got, want, split):
                problems.append(f"a pipeline's answers were off by {[g - w for g, w in zip(got, want)]}")
        except Exception as error:
            problems.append(repr(error))
            caller, counts = f"{caller}+", collections.Counter()  # its counters are in doubt
        answers.append(len(want))
        time.sleep(0.1)


threads = [threading.Thread(target=call, args=(caller,), daemon=True) for caller in range(int(callers))]
for thread in threads:
    thread.start()
print("ready", flush=True)
sys.stdin.read()
stopping.set()
give_up = time.monotonic() + 60
for thread in threads:
    thread.join(max(0, give_up - time.monotonic()))
    if thread.is_alive():
        problems.append("a caller never got its answer")
print(f"redis-py sent {len(splits)} keys of a pipeline to two hosts", file=sys.stderr)
print(json.dumps({"answers": sum(answers), "problems": collections.Counter(problems)}))
