# fleet-answers-4: the replies that are kept for retries were in no checksum

**Who found it.** It was a lead of the redesign of probation. A test first showed it.

**How it showed.** A build passes probation, computes a wrong reply with the right state, and keeps it in a snapshot. Its host restarts. After a rollback, a fallback or a rollout to a fix, a retry on that host gets the wrong reply.

**The cause.** Replies were compared only as results, whose running sum begins anew at each start. The checksum of the state leaves the session table out.

**The fix** is in `fleet/replies.go`. A checksum now lists the hash of each kept reply. When an admitted build leaves a host, those are compared with the old build's, wherever both keep one. A replica that differs is refilled.

The table cannot simply be hashed with the state. Sound replicas keep different replies: results are dropped at the ends of batches, a state machine with its own files replays without them, and an export differs between replicas. For the last reason a difference blames no build.

**The cost.** Each checksum walks the table, of at most 65,536 replies and 8 MiB, and keeps 16 bytes for each until the next. The list is sent only on those three occasions. A rollout from one admitted build to another, within one open rollout, compares each host once more. None of that was timed.

**What is left.** An old build up to 0.1.0 gives no list. A rollback's refill may come from a peer that still runs the faulty build.

**The tests.** `fleet/replies_test.go`. It was not run on real processes.
