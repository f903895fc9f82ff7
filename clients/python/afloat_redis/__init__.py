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

_WRITES = frozenset({"SET", "SETNX", "MSET", "DEL", "INCR", "INCRBY", "BATCH", "ONCE"})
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
    """Replaces a command's name, so that the wrapper runs each time redis-py encodes the command."""

    batch: _Batch
    mark: int
    sent = False

    def encode(self, encoding: str = "utf-8", errors: str = "strict") -> bytes:
        if self.sent and self.batch.writes:
            raise Unknown("UNKNOWN the command was sent once, and its reply was lost")
        self.sent = True
        word, at = self.upper(), self.mark
        return (word[:at] + word[at : at + 1].lower() + word[at + 1 :]).encode(encoding, errors)


def _name(given: str | bytes, batch: _Batch, mark: int) -> _Name:
    name = _Name(given.decode() if isinstance(given, bytes) else given)
    name.batch, name.mark = batch, mark
    batch.writes = batch.writes or name.upper() in _WRITES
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
    """Pins a pipeline to one proxy. The blocking cluster client looks up each command's node, and so could use two."""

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
    """Returns its argument, whose reads and writes are marked from then on."""
    wrapped = cast(_Client, client)
    execute, make_pipeline = wrapped.execute_command, wrapped.pipeline
    blocking = not inspect.iscoroutinefunction(execute)
    if not blocking and int(redis.__version__.split(".")[0]) < 5:
        raise TypeError("afloat_redis: before version 5, redis.asyncio can mix up its callers' commands; upgrade redis-py")
    one_door = None
    if blocking and hasattr(client, "nodes_manager"):
        one_door = _OneDoor()
        one_door.follow(client.nodes_manager)

    def execute_command(given: str | bytes, *args: object, **options: object) -> object:
        name = _name(given, _Batch(), _LEADS)
        if name.upper() == "ONCE":  # Its request id makes a retry safe.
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
