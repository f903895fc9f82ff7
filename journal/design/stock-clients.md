# Stock clients through transfers and rollouts

**This no longer holds.** [The door](door.md) replaced it, and its code is at f88932a2.

**Problem.** With no fault at all, ioredis counted `INCR`s twice, node-redis saw errors, and redis-py's pipelines failed. Our tests had used only go-redis and `redis-cli`.
The sources that were read are ioredis 6.2.0, node-redis 6.4.0, redis-py 4.3.4 and go-redis 9.24.0.

## The causes
1. **`MOVED` to this same host.** A slot that had been redirected stayed closed on its connection, and when leadership came back, this reply asked for a new connection.
   ioredis obeys with `ConnectionPool.recreate`: it drops the connection, and sends again all that was unanswered, applied or not. node-redis and redis-py
   keep the connection, and go round until they give up.
2. **A host that leads nothing.** At each `MOVED`, node-redis reads `CLUSTER SLOTS`, and `#discover` calls `destroy()` on its connection to every host that is master of no range.
   That rejects the commands under way there. A host that has just handed over its groups, for a restart or for a copy, always has some.
3. **A closed port.** A redis-py pipeline takes its connections outside any `try`, and learns one slot for each `MOVED`. So it keeps coming to a host that has restarted, and raises while the port is closed.

4. **Closed TLS connections in go-redis's pool.** Only the new test found this one: 10 and 21 `EOF`s in two quick rollouts of five hosts. go-redis looks at a TLS connection before a command only if it has
   lain unused for 5 s. Each closed one that is younger costs one of four attempts. So a stopping host waits those 5 s, if it has such a client, and the same two runs had no error.
   That adds 5 s to each wave of such a rollout. Making go-redis discard connections, by stray bytes after a reply, could be misread as the next reply, and was not built.
   Pipelines get no such check at any age, and one in a later run still failed with `EOF`. `TestAGoRedisPipelineOverTLSFailsUnsentIfItsPoolHoldsFourClosedConnections` shows why.
   The test of rollouts now allows that one error, if reading back shows that the commands had no effect. Another run ended a pipeline with `MOVED`, probably after three such attempts,
   so a follower no longer redirects go-redis at all. It finds the leaders within a minute anyway.

## Who serves a command that comes to a follower
| option | outcome |
|---|---|
| Redirect always, and keep the slot closed. | When the leader comes back there is no host left to name. This was cause 1. |
| Redirect always, and reopen the slot. | If the leader comes back in the middle of a pipeline, its second half overtakes its first. Not built. |
| Never redirect; the library forwards. | Order is exact. But three of the four clients read the slots only after a `MOVED`, so they would pay an extra hop for good after each rollout. Not built. |
| **Redirect only a command that came alone.** Chosen. | A pipeline is not split, and a busy client still finds the leader at its first quiet moment. |

**A wrong guess.** I first redirected as soon as a leader was known. go-redis then failed once in each of two runs: it pauses between the attempts of a pipeline, the leader had moved
again each time, and it allows three redirects. Now a follower serves for a second after it sees a new leader.

A refusal that is not a redirect still needs an answer that go-redis does not take as leave to repeat the pipeline. For overload the server now waits and retries by itself; after that it names
another member. A slot reopens after a second *of waiting for input*, since by the clock it could reopen while the rest of a pipeline sat unread behind a slow group.

## Keeping node-redis's connections
Leaving a drained host one real slot only makes the race rarer. The client's own remedy, the `SMIGRATED` push, needs RESP3 and a recent version, and a `MOVED` from any other host would still
set off `#discover`. Chosen: list each running host that leads nothing as master of the empty range 16384 to 16383. Only a client that calls itself node-redis is shown that.
The hosts are probed first, because node-redis waits for ever to connect to a master that is new to it. So a node-redis client that *starts* in the instant that such a host stops for good can hang, as it can when any master dies.

## Keeping the port open
Nothing that a server can say makes a redis-py pipeline read the slots again safely: at `CLUSTERDOWN` it does, but then repeats the whole pipeline. So a restarting host leaves its listening
socket with the supervisor (`internal/handoff`). An open port that nobody serves would make every client wait for the store's recovery, so the next process serves it at once, and
redirects by the topology that its predecessor left. A crash still closes the port, and so does the supervisor if no host has taken it within 5 s.
(At first that timer ran on after the host was up, and the new test caught it closing the port of a host that restarted 5 s after its start.) A release from before this change cannot follow one that has it: it finds the port in use.

## Found on the way
- `MULTI` was an unknown command, so a transaction's commands ran one by one while the caller got an error. Now none runs.
- In one rollout, on a machine with a load average above 100, a redis-py pipeline counted twice on every host. Its source has one way to that: `CLUSTERDOWN`, which we still said to a
  connection that had sent only single commands. A stock client now gets `TRYAGAIN` instead. The likely source, which was not traced, is a read that waited 5 s on a replica that had just restarted.
  So such a host now redirects until it has caught up.
- After a forced recovery, the Go client's `after` could lie beyond the log for ever. It now takes the latest index, not the highest.
- The first run showed nine redis-py pipelines out of order. The test now watches where each command is sent: in those cases, the client itself had sent one key's
  commands to two hosts, because another thread changed the slot map. Such a key may count in any order, but must count once. [docs/kv.md](../../docs/reference/redis.md#connecting-a-client) lists what else a server cannot prevent.

## Figures
`AFLOAT_LONG=1 go test ./e2e -run 'SeeNoError/transfers,_TLS_true'`, 128 callers a client, ten hosts on a busy 32-core VM, one run each:

| | before | after |
|---|---|---|
| go-redis | 23 errors | none in 785,349 answers |
| ioredis | 5 errors, 14 wrong counts | none in 399,873 answers |
| node-redis | 156 errors | none in 349,017 answers |
| redis-py | 24 errors | none in 79,177 answers |

Some of the wrong counts follow an error, after which the caller may not have learned its counter's true value.
