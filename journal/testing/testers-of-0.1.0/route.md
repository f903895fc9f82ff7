# Clients of package route and the kit, at be779b72

Eight finds. Find 7 was an unshown lead in kit/REPORT.md; the rest are on no list. Each script exited with 1 in at least three
runs, and with 0 in two runs under `CONTROL=1`. They share `bank.go` and `bank.sh`, and run unchanged hosts and
clients as separate processes, with certificates except in 7. Causes come from reading; no fix was tried.

## 1. After hosts change their addresses, payments are debited and never credited
Six hosts restart one at a time on new addresses, as hosts.md describes. A later payment is acknowledged, and **its credit had not
arrived 30 s later, while status said "Healthy: yes"** and exited with 0 (it did list one waiting message). A client that ran
throughout reached nothing.
- **Promises:** 158, 137, 864, 876. **Control:** the same restarts, on the same addresses.
- **Cause:** `wireTo` (route/wire.go:46) keeps a host's first address for good, "since the fleet directory never changes a host's
  address". It does (fleet/addresses.go). Hosts deliver messages through the same client. By reading, this lasts until the sender
  restarts, and moves of slots are hit too.
- **Fix:** take the address from the current directory at each call.

## 7. A late `Seek` undoes the next one, and a copy counts payments twice
A consumer's connection stalls during `Seek`, which fails. The consumer is started again and, as the godoc says, begins again with a
new cut: `Seek`, load, `Follow`. Then the old request arrives. **The account has -2,500, and the copy -4,000,** with no error.
Dropping duplicates by `Event.Name` does not help, since this consumer has never seen those events.
- **Promises:** 471, 202, 13. **Control:** the stalled request never arrives. The script's proxy only delays bytes.
- **Cause:** `Seek` (kit/cut.go:287) sets the cursor unconditionally. Its request id guards against a repeat, not against a later
  `Seek` of another process.
- **Fix:** make a seek conditional on the cursor's number as the caller read it. The fix proposed for kit/3, which guards only
  advances, would leave this.

## 5. Large commands starve a client's small ones, without bound
No fault is needed. Sixteen goroutines send 70 KB commands through the shared client. **Five of five small payments to that group
were never sent, and timed out after 5 s,** while 1,200 to 3,300 large ones were answered during each wait.
- **Promises:** 138, 876. **Control:** through a second client, beside the same flood, they take about 20 ms.
- **Cause:** a command over 64 KiB skips the queue but counts in `underWay` (kit/pack.go:110). The open batch is sent only when
  that falls below 2 (line 149), or when the batch is full.
- **Fix:** do not count large commands, or send the open batch whenever a write ends and no batch is under way.

## 4. A running client never learns of replaced followers, and is lost when the leader dies
Two followers are replaced by `host replace` while a client pays. Then the leader is killed. The group elects a leader, and a new
client pays at once. **The running client failed for its whole 20 s,** and by reading for good.
- **Promises:** 9, 876, 719. **Control:** only one follower is replaced. The old followers must be gone: a first draft, which did
  not kill them, passed.
- **Cause:** a dialled client reads the directory only after a failure (route/protocol.go:140), and then asks only the hosts that it
  last knew (fleet/client.go:370). By reading, an idle client meets the same, and no client learns of a new read-only replica.
- **Fix:** refresh now and then, or put the directory's revision in each answer.

## 2. With only the directory down, no client can start, and a consumer hears nothing
Every group of the service serves. `kit.Dial` fails after 36 s. A consumer that had dialled and now calls `Follow` gets the backlog,
and then **no new event in 30 s, with no error.** By reading, it polls every 2.5 to 5 minutes.
- **Promises:** 55, 876. **Control:** the directory has lost one host, not two.
- **Cause:** route/client.go:164 and kit/news.go:156 need a quorum read of the directory, though any host has a copy, and
  `hearNews` ignores the copy that the client holds.
- **Fix:** fall back on the hosts' newest copy, as status does.

## 3. A scan says `ErrCutLost`, though a running replica has the cut
One host is frozen and thaws. The other two are then restarted in turn. On the healthy fleet the scan fails at once with
`ErrCutLost`. **The same scan succeeds a second later.**
- **Promises:** 470 ("only the loss of all of a group's replicas loses a cut"), 872. **Control:** no freeze.
- **Cause:** `FailedHere` (route/dispatch/call.go:269) counts failures, not members, and `moveOn` skips a member that is still
  suspect. By reading, a new query fails likewise during a rollout.
- **Fix:** keep the set of members that have failed the query, and go on until it has them all.

## 6. Cancelled calls of `Cut` push out a cut that is being read
Among other audits, many calls of `Cut` run out of time. Every cut that was returned is closed. The one open cut is then lost.
- **Promise:** 872. **Control:** the same calls, with deadlines that they meet.
- **Cause:** a call that ends during `NewCut` (kit/cut.go:52) never learns its number, and a release that precedes a group's capture
  is forgotten. The capture then waits a day for that release (kit/internal/state/cut.go:59), and the sixteenth evicts the oldest
  (line 70). By reading, each also pins old rows.
- **Fix:** finish `NewCut` in the background and release it; let a release pass the cut first.

## 8. `Cut` does not wait for a group that is down
With a deadline of 120 s and a group down for 45 s, it fails after 35 s with "context deadline exceeded".
- **Promises:** 876, and the godoc: "waits for one that is down". **Control:** down for 10 s.
- **Cause:** `statePatience` (move/operator.go:101). By reading, `Seek`, `Skip`, `Slots`, `Undelivered` and a new consumer share it.

## What held
`torture/run.sh` runs kit clients (in hosts, and with a client's and an operator's certificate), a route client on a kind with no
deduplication, two consumers, an auditor and a mover. A third of the clients' calls have deadlines of about 15 ms. Certificates last
100 s and are renewed every 20 s. It checks each answer, position, "not applied", event order and trial balance.

Five runs had 145,000 payments, 210,000 route calls, 685 audits and 1,200 rounds of the mover. Three had kills, freezes of hosts
and clients, and changes of replicas; among them were read-only replicas, splits, an emptied disk and dropped packets. Two had
supervised rollouts forward and back. No answer was wrong, and no call failed before its context ended. The checker was not tried
against a faulty build.

Also held, once each: clients through a forced recovery of the directory and all groups; a sound group beside 400 reads that wait for
dead ones (0.9 s at worst); commands of 9 to 20 MiB are refused at once (one of 40 MiB ended as unknown).

## Leads, only read
- `DoWithPosition` and `Cut` pass `ErrResultLost` and `ErrTooOld` on, where they could retry.
- Any error in reading a request's body, even a timeout, is answered as `ErrInvalid` (route/serve.go).
- Scouts need a quorum, so a peek at a frozen replica of a leaderless group waits 16 s.
- One dead TCP connection to a host that otherwise answers holds a batch, and its whole lane, for 16 s.
- A late copy of a move's `give` can move slots again after they were moved back.
- Not run: the HTTP APIs of examples/ledger and examples/payments (read only), a new authority, and clients of 0.0.6.
