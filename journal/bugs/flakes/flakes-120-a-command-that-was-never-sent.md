# flakes-120: a command that node-redis never sent

**Found by** repeating `make ci-clients` on busy cores. `TestStockClientsRunLargePipelinesOnceAndInOrder` failed in one of two runs:
"command 4354 ran behind one of its slot that got -Error: Command timed out after 5000ms waiting to be sent".

**The cause was in the test.** One pipeline is larger than a connection's memory, so the door stops reading, and its end waits in the client.
node-redis 6.4 gives each command 5 s to leave its queue, counted from when it was queued. If the socket drains between two deadlines,
the earlier command is dropped and the later one is sent. The door sees a pipeline in which nothing has failed. The test took the client's error for the door's refusal.
It needs only a disk that is slow enough for the wait to reach 5 s, so it could happen on idle cores too.

**Shown without Afloat.** A mock server stopped reading for 4.93 s, and then answered everything. Of 4,500 commands, the client sent 123, dropped 3,579, sent 24, dropped 300, sent 3 and dropped the rest.
Three of ten such pauses left holes. With `commandOptions: { timeout: undefined }` it sent all.

**The fix.** The test takes that one error, by its whole text, for a command that never left. Such a command must not be counted by its key, and the additions around it must still be answered
with consecutive sums. Every other error closes its slot as before. The client keeps its default options, and the pipelines are unchanged. [docs/kv.md](../../../docs/reference/redis.md) names the client's behaviour.
