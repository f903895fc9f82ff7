"""Runs redis-py, wrapped, with its default options, for test/e2e/stock_test.go, which describes the workload and the report.

usage: callers.py redis-py|redis-py-8 plain|cluster HOST PORT CALLERS [CA_FILE PASSWORD]

redis-py-8 gives the installed version the defaults of version 8: it waits 5 s for a reply, and then sends again, ten times.
"""
import collections
import json
import pathlib
import random
import sys
import threading
import time

from redis import Redis
from redis.backoff import FullJitterBackoff
from redis.cluster import RedisCluster
from redis.retry import Retry

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "clients/python"))
from afloat_redis import wrap

library, mode, host, port, callers, *secure = sys.argv[1:]
options = dict(ssl=True, ssl_ca_certs=secure[0], password=secure[1]) if secure else {}
if library == "redis-py-8":
    options.update(socket_timeout=5, socket_connect_timeout=5, retry_on_timeout=True, retry=Retry(FullJitterBackoff(cap=1, base=0.01), 10))
    if mode == "cluster":
        options.update(cluster_error_retry_attempts=10)
client = wrap((Redis if mode == "plain" else RedisCluster)(host=host, port=int(port), **options))
stopping = threading.Event()
answers, problems = [], []


def call(caller):
    prefix, counts = f"{library} {mode}:{caller}", collections.Counter()
    while not stopping.is_set():
        keys = [f"{prefix}:{n}" for n in random.sample(range(1000), 4)]
        # A plain client's pipeline is a transaction unless it is told otherwise, and the service has none.
        pipeline, want = client.pipeline(transaction=False), []
        for key in keys + keys[:2]:
            pipeline.incr(key)
            counts[key] += 1
            want.append(counts[key])
        pipeline.get(keys[0])
        counts[keys[1]] += 1
        want += [counts[keys[0]], counts[keys[1]]]
        try:
            got = [int(reply or 0) for reply in pipeline.execute()] + [client.incr(keys[1])]
            if got != want:
                raise ValueError(f"answers were off by {[g - w for g, w in zip(got, want)]}")
            if caller == 0:
                client.incr(f"progress of {library} {mode}")
        except Exception as error:
            problems.append(repr(error))
            prefix += "+"  # its counters are in doubt
        answers.append(len(want))
        time.sleep(0.05)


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
print(json.dumps({"answers": sum(answers), "problems": collections.Counter(problems)}))
