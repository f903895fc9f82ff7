"""Makes a redis-py client safe to use with Afloat's Redis proxy (door): none of its writes is ever sent twice.

    r = afloat_redis.wrap(redis.Redis(...))  # or RedisCluster, or either from redis.asyncio

redis-py encodes a command anew for each attempt, however it retries. The wrapper lets only the first encoding succeed.
It also marks the command's name, so that the proxy knows it for a first attempt. See docs/reference/redis.md.
"""
from __future__ import annotations

import inspect
import threading
from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol, TypeVar, cast

import redis

__all__ = ["Unknown", "wrap"]

# These commands change no key, so they may be sent again. Any other counts as a write.
_READS = frozenset(b"GET ASKING AUTH CLIENT CLUSTER COMMAND ECHO HELLO INFO PING QUIT READONLY READWRITE SELECT".split())
# A first attempt is marked by writing one letter of the command's name in lower case. These are that letter's positions.
# _LEADS says that all earlier commands on the connection have been answered.
_LEADS, _FOLLOWS = 1, 2


class Unknown(redis.RedisError):
    """A command was sent and got no reply. A write may or may not be applied."""


class _Pipeline(Protocol):
    execute_command: Callable[..., object]
    execute: Callable[..., object]

    def __len__(self) -> int: ...


class _Nodes(Protocol):
    get_node_from_slot: Callable[..., object]


class _Client(Protocol):
    execute_command: Callable[..., object]
    pipeline: Callable[..., _Pipeline]


_AnyClient = TypeVar("_AnyClient")


@dataclass
class _Batch:
    """The commands that are sent together. If one writes, none is sent again, since a read could see that write."""

    writes: bool = False


class _Name(str):
    """Replaces a command's first argument, so that the wrapper runs each time redis-py encodes the command.

    redis-py splits that argument at spaces. Its first word is the command's name, and the rest may be keys and values.
    """

    batch: _Batch
    word: bytes  # the first, in upper case
    marked: bytes
    sent = False

    def encode(self, encoding: str = "utf-8", errors: str = "strict") -> bytes:
        if self.sent and self.batch.writes:
            raise Unknown("UNKNOWN the command was sent once, and its reply was lost")
        self.sent = True
        return self.marked


def _name(given: str | bytes, batch: _Batch, at: int) -> _Name:
    if isinstance(given, str):
        name, raw = _Name(given), str.encode(given)
    else:
        name, raw = _Name(given.decode(errors="replace")), given
    first, *rest = raw.split(maxsplit=1) or [b""]
    word = first.upper()
    name.batch, name.word = batch, word
    name.marked = b" ".join([word[:at] + word[at : at + 1].lower() + word[at + 1 :], *rest])
    batch.writes = batch.writes or word not in _READS
    return name


def _mark_pipeline(pipeline: _Pipeline) -> None:
    queue, batch = pipeline.execute_command, _Batch()

    def execute_command(given: str | bytes, *args: object, **options: object) -> object:
        nonlocal batch
        if len(pipeline) == 0:
            batch = _Batch()
        return queue(_name(given, batch, _FOLLOWS if len(pipeline) else _LEADS), *args, **options)

    pipeline.execute_command = execute_command


class _OneDoor(threading.local):
    """Pins a pipeline to one proxy.

    The blocking cluster client looks up each command's node, while another thread may change the master. The client for
    asyncio looks them all up before it lets another task run.
    """

    pinned = False
    door: object = None

    def follow(self, nodes: _Nodes) -> None:
        look_up = nodes.get_node_from_slot

        def get_node_from_slot(*args: object, **options: object) -> object:
            if self.door is None or not self.pinned:
                self.door = look_up(*args, **options)
            return self.door

        nodes.get_node_from_slot = get_node_from_slot

    def pin(self, pipeline: _Pipeline) -> None:
        run = pipeline.execute

        def execute(*args: object, **options: object) -> object:
            self.pinned, self.door = True, None
            try:
                return run(*args, **options)
            finally:
                self.pinned = False

        pipeline.execute = execute


def wrap(client: _AnyClient) -> _AnyClient:
    """Returns its argument, whose reads and writes are marked from then on. A cluster client stops reading from replicas."""
    wrapped = cast(_Client, client)
    execute, make_pipeline = wrapped.execute_command, wrapped.pipeline
    blocking = not inspect.iscoroutinefunction(execute)
    if not blocking and int(redis.__version__.split(".")[0]) < 5:
        raise TypeError("afloat_redis: before version 5, redis.asyncio can mix up its callers' commands; upgrade redis-py")
    # The "replicas" are other proxies, and commands that go by two proxies keep no order.
    for option, off in ("read_from_replicas", False), ("load_balancing_strategy", None):
        if hasattr(client, option):
            setattr(client, option, off)
    one_door = None
    if blocking and hasattr(client, "nodes_manager"):
        one_door = _OneDoor()
        one_door.follow(client.nodes_manager)

    def execute_command(given: str | bytes, *args: object, **options: object) -> object:
        name = _name(given, _Batch(), _LEADS)
        if name.word == b"ONCE":  # Its request id makes a retry safe.
            name.batch.writes = False
        return execute(name, *args, **options)

    def pipeline(*args: object, **options: object) -> _Pipeline:
        made = make_pipeline(*args, **options)
        _mark_pipeline(made)
        if one_door:
            one_door.pin(made)
        return made

    wrapped.execute_command, wrapped.pipeline = execute_command, pipeline
    return client
