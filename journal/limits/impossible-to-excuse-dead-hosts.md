# Hosts that were dead long before a blackout still hold groups up

**What happens.** Two hosts are dead, even spares. Most voters of a group then reboot, and the group waits for a vouching although all of them are back (`record/5`; K57, K58, K175). Fleets of 15 or more are spared that only from protocol level 3.

**The fix that was proposed.** While the fleet is healthy, record that a host is dead, and give its role as a keeper to another. A start then does without that host's answer.

**It loses a write.** The record is on the very disk that may be an old copy. The two hosts can return after the copy was made, and become the only ones that know better.
`growth.pml` now has that rule as `EXCUSES`. Three voters grow onto the two hosts and shed former voters, a minority of disks is put back, and the two are silent again. The old disks then elect a leader that lacks a committed entry, which breaks promise 702.

| `growth FIRST=3 HOSTS=6 ENTRIES=7 PROMPT=2 REMOVES RETURNS ASKS` | outcome |
|---|---|
| no host is excused | holds, 456,978 states |
| one is excused (`EXCUSES=8`), beside the one that may be silent | holds within these bounds, which is no general result |
| two are excused (`EXCUSES=24`) | **loses a write** |

**What was tried against that,** by reasoning only.

- *Excuse a host only if all who answer still have it as dead.* That closes the model's case, unless those who answer were restored too. Take the script's fleet, and copy the five disks. The spares return, and hear them. The five disks are put back while the spares are down again.
  The five then have the same bytes as in the script, and hear the same. Today they wait, and serve the newer state once the right disks are back. With any rule that passes the script they answer with old values. The shorter wait for small fleets [was removed](../design/blackouts.md#small-fleets) for just that loss.
- *Fence a host's return.* The fence is noted on the same disks.
- *A lease: a dead host is shut out until some time, and is excused only before it.* An old copy's lease has then run out, or the host has heard nothing. But that rests on clocks (promise 16), a host of 0.1.0 would not shut it out, and a longer blackout would wait as before.
- *A dead host never returns under its id.* That is safe, and is what `afloat repair --dead` does. The fleet may not do it by itself (promise 508), and a host that was only cut off must be able to return (799).

**Verdict.** No rule passes `record/5` and keeps every promise. The product is unchanged. What would help without that price is for an operator to retire dead hosts, or to give the hosts anchors, and status says so beforehand.
The choice that is left is the owner's: retire a host automatically after some days, or accept the loss above.
