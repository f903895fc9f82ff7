"""Sends each line's commands through a wrapped redis-py, and prints what came of them. test/e2e/wrapped_rig_test.go describes the lines.

usage: relay.py blocking|asyncio plain|cluster HOST PORT [CA_FILE PASSWORD]
"""
import asyncio
import json
import logging
import os
import pathlib
import sys
from concurrent.futures import ThreadPoolExecutor

import redis
import redis.asyncio
import redis.asyncio.retry
import redis.backoff
import redis.retry

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[4] / "clients/python"))
from afloat_redis import wrap

logging.disable(logging.CRITICAL)  # it logs each lost connection as an exception
style, mode, host, port, *secure = sys.argv[1:]
options = dict(ssl=True, ssl_ca_certs=secure[0], password=secure[1]) if secure else {}
module = redis if style == "blocking" else redis.asyncio
options.update(json.loads(os.environ.get("RELAY_OPTIONS", "{}")))
if retries := options.pop("retries", 0):
    retry = redis.retry if style == "blocking" else redis.asyncio.retry
    options.update(retry=retry.Retry(redis.backoff.NoBackoff(), retries), retry_on_error=[redis.ConnectionError])
client = (module.Redis if mode == "plain" else module.RedisCluster)(host=host, port=int(port), **options)
if not os.environ.get("RELAY_BARE"):
    wrap(client)


def text(reply: object) -> str:
    if isinstance(reply, Exception):
        refused = isinstance(reply, redis.ResponseError) and not isinstance(reply, redis.exceptions.ClusterError) and "UNKNOWN" not in str(reply)
        return ("-" if refused else "?") + repr(reply)
    return "=" + (reply.decode() if isinstance(reply, bytes) else "" if reply is None else "OK" if reply is True else str(reply))


def send(commands: list[list[str]]) -> object:
    if len(commands) == 1:
        return client.execute_command(*commands[0])
    pipeline = client.pipeline(transaction=False)
    for command in commands:
        pipeline.execute_command(*command)
    return pipeline.execute(raise_on_error=False)


async def serve(number: int, commands: list[list[str]]) -> None:
    try:
        got = await (asyncio.to_thread(send, commands) if style == "blocking" else send(commands))
        replies = [text(reply) for reply in (got if len(commands) > 1 else [got])]
    except Exception as error:
        replies = [text(error)] if len(commands) == 1 else ["?" + repr(error)] * len(commands)
        if style == "blocking" and mode == "cluster" and redis.__version__ < "5":  # docs/internals/redis.md advises that.
            await asyncio.gather(asyncio.to_thread(client.nodes_manager.initialize), return_exceptions=True)
    print(json.dumps({"N": number, "Replies": replies}), flush=True)


async def main() -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(32))
    tasks = set()
    while line := await asyncio.to_thread(sys.stdin.readline):
        order = json.loads(line)
        tasks.add(task := asyncio.create_task(serve(order["N"], order["Commands"])))
        task.add_done_callback(tasks.discard)
    os._exit(0)


asyncio.run(main())
