"""Sends the commands on standard input as one pipeline of redis-py with its default options, and prints what came of each."""
import json
import logging
import sys

from afloat_redis import wrap
from redis.cluster import RedisCluster
from redis.exceptions import ResponseError

logging.disable(logging.CRITICAL)  # it logs each redirect as an exception
commands = json.load(sys.stdin)
pipeline = wrap(RedisCluster(host=sys.argv[1], port=7001)).pipeline()
for command in commands:
    pipeline.execute_command(*command)
try:
    replies = pipeline.execute(raise_on_error=False)
except Exception as error:
    replies = [ConnectionError(repr(error))] * len(commands)


def outcome(reply):
    if isinstance(reply, Exception):
        return {"Error": f"{type(reply).__name__} {reply}", "Refused": isinstance(reply, ResponseError) and not str(reply).startswith(("UNKNOWN", "RESULTLOST"))}
    return {"Count": reply if type(reply) is int else 0}


json.dump([outcome(reply) for reply in replies], sys.stdout)
