# The rollout driver

**Problem.** A driver runs for days on someone's machine. It will be killed, suspended, and started twice, and must still never
take a second replica from a group.

**No state.** The driver reads each host's release and backend and does what is missing. A test kills it at every step of
forward, back and commit, and counts the restarts: none is repeated.

**Two drivers.** The options, of which only the last was built:

- A lease alone. A driver that wakes from suspension acts on it, and a lease long enough to make that rare makes every rerun wait.
- Each host remembers the highest epoch that it has seen. It forgets at the very restart that it is ordered to make, and a host
  that the successor has not visited has seen nothing.
- The host reads the claim from the directory, linearizably, for each order. That is one read for a handful of orders a host.

So the lease is only manners, and can be 2 s. One race was left: a host passes the check, stalls, and acts after the takeover.
Making the successor wait for every host of the old wave would let one dead host block its own replacement. Instead a host reports
itself busy from before the check, and a busy host is no spare.

**A restart command** cannot be refused by a host. Three designs, of which the last was built:

- Only a fenced order stops a host, and the command merely starts it. That holds only if the operator's command never stops a running host, which
  nothing can check, and a host that hangs could not be taken back.
- Wait until the command's time limit has passed. The driver that would enforce that limit is the one that has stalled.
- Record the command in the claim first, and have successors keep off that host's groups until it has acted. The price: after a driver is ended inside
  a command that then never acts, running it again is not enough, and the operator must say `--forget-commands`.

**A recovered directory** could count up to an epoch that it had lost. A test showed both the hosts and the directory obeying the lost claim. Writing it showed a second hole: the survivor can bring back a claim
that had been taken over. The recovery now ends that claim, and every order names its driver.

**My first fix was wrong** (4898dad). It had the directory step its epoch at random, and gave the claim a field for commands. I reasoned that nothing was
published, so the ops could change. But the baseline's replicas then apply the same entry differently, and `TestTheBaselineReleaseRollsToTodays` failed.
So the driver's name travels in a header, and the commands in a map that the claim already had. That is less tidy, and every build agrees on it.

**Needless halts.** All but the last were first shown by a failing test (`patience_test.go`). None of this has been measured on many machines yet.

- A host that crashed around its restart came back on the old release, just as after a bad build. Trying every such host again would have been simplest, but would
  start a bad build several times. The supervisor knows which it was, and now tells the host. Without its word, a host gets four tries.
- A second is long enough for `status` to wait, but a restart needs all of some hundred peers to answer in one survey. A driver now waits 5 s. The price is that
  the reports behind a restart can be 5 s old and not 1 s. A peer that fails in that time is like one that fails just after the order, which no check can prevent.
- A rollout began only if one survey found every group's leader. It now adds up its surveys.
- On 60 machines, a copy halted when no one survey found all its groups whole. Patience now counts for each group. A restart still needs one survey in which all are fit.

Left alone: a soak still wants the whole fleet healthy at one instant, and a commit still refuses at once while a host is down.

**What counts as spare.** Every other voter, not a mere majority. The leader's word is not enough, since it can take an election
timeout to miss a host, so each of those hosts must also answer for itself.

**Waves** without zones need a colouring. For 4,000 groups of five:

| hosts | first fit | most constrained first (DSatur) |
|---|---|---|
| 600 | 37 waves | 33 |
| 1,000 | 26 | 23 |

DSatur takes 15 ms at 1,000 hosts, and each wave may cost a soak, so it stays. First fit was a throwaway test and is not in the
history. Colouring does not find the zones by itself: given a five-zone placement of 600 hosts with the labels removed, it made 17
waves. So the zones are tried as a colouring of their own.

**Times**, on a shared 32-core Xeon VM with other work running, and nearly empty stores, so they measure the driver and not the copy:

| | forward | back | commit |
|---|---|---|---|
| 10 processes, 64 groups, no load (`afloat local up`, then `time afloat rollout ...`) | 1.5 s | 1.6 s | 0.1 s |
| 600 hosts in one process, 120 groups, under writes (`AFLOAT_LONG=1 GOMAXPROCS=8 go test ./fleet -v -run SixHundred`) | 28 s | | 2.0 s |

Those are from before dual-writing and the failure detector. [The second now takes longer](../bugs/driver/driver-21-six-hundred-hosts.md).

**What the tests found.**

- A commit held up by a dead voter blamed "a leader". It judged by a survey taken before its own orders, when no raise had begun
  and so nobody blocked one. It now looks again before it gives up.
- `safe-to-stop` said that a drained host "has not caught up", in 6 runs of 12 under the race detector. After a handover the new
  leader counts nobody as healthy until they have synced its first entry. That reason now yields to any lasting one, and the
  command insists for 300 ms before it says no.
