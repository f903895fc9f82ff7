"""Sends the commands in each line of standard input with redis-py, wrapped, and prints what came of each.

The options are the defaults, but that a plain client gives up after 5 s and sends again, as redis-py 8 does.
"""
import json
import os
import sys
import threading

from afloat_redis import wrap
from redis import Redis
from redis.backoff import NoBackoff
from redis.cluster import RedisCluster
from redis.exceptions import ConnectionError, TimeoutError
from redis.retry import Retry

certs = os.environ["CERTS"]
tls = {"ssl": True, "ssl_certfile": certs + "/tls.crt", "ssl_keyfile": certs + "/tls.key", "ssl_cert_reqs": None} if certs else {}
clients, printing = {}, threading.Lock()


def connect(order):
    access = {**tls, "password": order["Password"] or None}
    if order["Cluster"]:
        return RedisCluster(host=order["Host"], port=order["Port"], **access)
    return Redis(order["Host"], order["Port"], socket_timeout=5, retry=Retry(NoBackoff(), 3), retry_on_error=[ConnectionError, TimeoutError], **access)


def text(reply):
    if isinstance(reply, Exception):
        return f"-{reply!r}"
    if isinstance(reply, bytes):
        return reply.decode()
    return "OK" if reply is True else "" if reply is None else str(reply)


def serve(order):
    commands = order["Commands"]
    try:
        if order["Caller"] not in clients:
            clients[order["Caller"]] = wrap(connect(order))
        client = clients[order["Caller"]]
        if len(commands) == 1:
            replies = [client.execute_command(*commands[0])]
        else:
            pipeline = client.pipeline(transaction=False)
            for command in commands:
                pipeline.execute_command(*command)
            replies = pipeline.execute(raise_on_error=False)
    except Exception as error:
        replies = [error] * len(commands)
    with printing:
        print(json.dumps({"N": order["N"], "Replies": [text(reply) for reply in replies]}), flush=True)


for line in sys.stdin:
    threading.Thread(target=serve, args=(json.loads(line),), daemon=True).start()
