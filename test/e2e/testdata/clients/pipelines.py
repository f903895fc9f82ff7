"""Runs pipelines through redis-py with its default options, for test/e2e/pipelines_test.go, which describes them.

usage: pipelines.py HOST PORT [CA_FILE PASSWORD]
"""
import json
import logging
import pathlib
import sys

import redis
from redis.cluster import RedisCluster

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "clients/python"))
from afloat_redis import wrap

logging.disable(logging.CRITICAL)  # it logs each redirect as an exception
host, port, *secure = sys.argv[1:]
options = dict(ssl=True, ssl_ca_certs=secure[0], password=secure[1]) if secure else {}
client = wrap(RedisCluster(host=host, port=int(port), **options))
print(redis.__version__, flush=True)

for line in sys.stdin:
    order = json.loads(line)
    pipeline, document = client.pipeline(), "x" * order["bytes"]
    for step in range(order["steps"]):
        tag = f"{{{order['prefix']}:{step % order['keys']}}}"
        pipeline.incr(tag)
        if document:
            pipeline.get(tag + "document")
            pipeline.set(tag + "document", document)
    replies = pipeline.execute(raise_on_error=False)
    replies = [f"-{r!r}" if isinstance(r, Exception) else str(r) if type(r) is int else "" for r in replies]
    print(json.dumps({"replies": replies}), flush=True)
