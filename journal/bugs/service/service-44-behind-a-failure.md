# service-44: commands ran behind a failed one

**Found by** an independent test of stock clients, and by a second reading of the tests that the door had replaced.

**How it showed.**

1. redis-py ends a write to its socket behind a command of 6,000 bytes. If that was its pipeline's first and failed, the second ran, in 100 of 150 pipelines.
2. `FLUSHDB; INCRBY k 100` gave an error and then 600. So did `FLUSHALL` and `SELECT 1`.
3. A pipeline that stalled for 1.5 s behind a full packet had its end run. That is [service-4](service-4-slow-pipelines.md) again.
4. The opposite: two `DEL`s a second with keys in two slots had 1,391 of 1,431 `GET`s of other callers refused, on a connection of ioredis.

**The causes.** A command counted as alone if no more bytes had come yet. An unknown command was taken to begin with its key, or to have none. One second of silence opened a slot, whatever came before it. And a failure could close one slot or all.

**The fix** (`kv/internal/front/closure.go`, `kv/internal/command/refused.go`). A client that has sent all is silent while it lacks its last reply, so the reply to a failure that seems alone is kept back:
for a second behind a full packet, and otherwise for one tick. Behind a full packet one silence is no longer enough. A refused command closes the slots of the keys that it names, by a table of Redis's common commands, and every slot if it is not in the table.

**Undone.** A large command within a second of a small lone failure was first refused too, since redis-py with hiredis sends it apart. The check of promises found clients refused that had waited for every reply.

**What remains.** The bytes of a pipeline that stalls for long enough are those of a caller that has read the error and gone on. Only a slot that never opens again would be right for every stall,
and stock clients keep a connection after an error, so that would refuse a pool's callers for good. Closing the connection makes them send again what has run. docs/kv.md gives the stalls that are still mistaken,
and `TestNothingRunsBehindAFailureThoughItsPipelineStallsForAMinute` is expected to fail.

**The tests.** In `kv/closure_test.go`, from `TestASlotStaysClosedThroughAStallBehindAFullPacket` on, and `kv/refused_test.go`.

**The cost.** The error to a lone command comes 25 ms late, or a second late if the command has 512 bytes or more. So does the last reply of a large pipeline with a failure. An unknown command that is not in the table closes every slot of its connection for a second.
