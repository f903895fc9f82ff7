# Exactly-once retries in bounded memory, without a clock

## The problem
A retried payment must take effect once. Memory must be bounded, so the group must forget; and a request that it has forgotten must be
refused, never run again, whatever the clocks do. A client talks to 4,000 groups, and has many requests in flight.

## Options (the sizes are arithmetic, not measurements)
1. **Registered sessions**, as in the Raft thesis. A log entry for each client and group before its first write: 4,000 extra
   commits for each client, and again after each eviction.
2. **Expiry by the leader's timestamps.** A clock that jumps forward expires a session whose retry is still on its way, and
   nothing then tells that retry from a new request.
3. **One window of the last N requests a group.** No sessions at all, but always full: 8,192 records of about 50 bytes in 4,000 groups is
   1.6 GB a host, and at 300,000 writes/s in one group the window lasts 27 ms.
4. **Sessions without registration, and a horizon.** Chosen. A request carries `After`, a log index that its client saw before
   first sending it. The table knows the highest index that it has forgotten. If `After` is at or above that, and the request is not
   on record, it has never run. Otherwise it is refused. `Done` lets a client free its results, so a quiet group holds about one record for each client.

## What nearly went wrong
The first sketch bounded the table by bytes. A state machine with its own disk is not given old commands again after a restart, so its
replica does not know their results, and would have counted fewer bytes than its peers, evicted later, and *run* a request that they
refused. So only counts decide what is forgotten. Results are a cache, and a retry whose result is gone gets `ErrResultLost`.

## Forwarding
A follower passes writes to the leader, giving each an id of its own first, so that a handover fails none. "Not applied" must be
final even if the network repeats a message, so a leader takes each attempt once, and only in the term that it was sent to; and once any
attempt's fate is unknown, every later refusal is reported as "unknown" too.

## What outside users broke
- **The ids were the caller's to fill in,** and the examples left `After` at 0. That works until a group has seen 4,096 clients, and then refuses every new one for good.
  `Group.NewSession` now fills them in, and takes a new id by itself when no attempt under the old one can have run.
- **"Not applied" was said of a retry whose first attempt had been applied,** through another host or before a restart. A host cannot know of those. So the error of a request that
  brings its own id never matches `ErrNotApplied`: it matches `ErrRefused`, which speaks of this one call, and `ErrUnknown`. A session has seen every attempt, and can say more.
  For the same reason `ErrTooOld` is an unknown outcome.
- **An id that was used again for another command** got the first one's result. The table now keeps a hash of the command, and answers `ErrIDReused`.
- **A follower could forward more writes than the table remembers of one client,** and so expire its own retries. It now holds the rest back.
