# A write without an id is sent twice

**What happens.** A stock Redis client sends `INCR`, its connection breaks before it has read the reply, and it sends the command again. Both run.

**The risk.** The write counts twice, against promise 25 as the README words it. Use request ids, as the Go client does, or turn the client's retries off.

**The argument.** A retry and a second write that is meant are the same bytes, on a new connection. The server cannot know whether the client read its reply. To drop the second would lose a write in the one case, and to run it doubles one in the other.

**What was tried against it,** by someone who had not written it.
- *Going by TCP's acknowledgement of the reply.* That says what the client's kernel has, and not what the client has read before its timeout. A host that has died knows neither.
- *Going by the client's address or name, and the command's bytes.* Two workers behind one address, or in one pool, send the same `INCR` all day.
- *Refusing a write that resembles one whose connection broke.* The client then reports a failure for a write that was meant, or retries until the resemblance is forgotten.
- *Applying a write only once its reply is confirmed.* The confirmation can be lost in turn.

**Verdict.** It cannot be mended. A server can only avoid breaking connections itself, as in [planned stops and long pipelines](../bugs/service/service-3-unread-replies.md).
`TestAWriteWithoutAnIDThatIsSentAgainTakesEffectOnce` shows it, and is expected to fail.
