# Dead hosts in rollouts

## The problem

A stress run of 15 hosts showed that one dead, empty spare blocked `rollout forward` and the commit. If each of 600 machines is out 0.5% of the time, some host is
down 95% of the time. Reading the driver showed a second fault: the healer waits for a driver that holds the claim, so nothing was repaired during a soak of two days, and the soak halted for the dead host.

## What was chosen

**Vacant hosts are left out.** A host is vacant if it is silent, and neither the directory nor any leader has it as a member of anything. The leaders count because a move
records the placement before it takes the old vote. No check before a restart changed: none of them ever asked a host that shares no group.

**A returning host follows by itself.** One function of the directory and a report gives its next step. Options:

| option | why not, or why |
|---|---|
| Record the hosts that were left out, and have the healer run a rollout for them. | Directory replicas of 4e5f285d drop unknown fields. A host's certificate would have to be allowed to restart others, which a test forbids on purpose. After `back` to 4e5f285d no healer runs at all. |
| The host takes the steps itself. | Chosen. It needs no new authority and no claim, since no group counts on it. |
| The healer sends the same steps as orders. | Also chosen, only for hosts of 4e5f285d, which cannot do the above. With certificates they obey only an operator, so `repair --watch` sends them too. |

Without a record, a host that missed a rollout must be told from one that an operator upgraded by hand. The rule is that the fleet has met its program before. A restart is asked for only if it can
bring another program: a host that does not know its own name, or whose file is unchanged, would otherwise restart for ever.

**The driver heals.** Options:

| option | why not, or why |
|---|---|
| Let go of the claim, wait for the healer, and take it again. | A pause in between must not be lost, other commands could slip in, and hosts of 4e5f285d with certificates do not obey a healer. |
| Heal in the background, under the driver's claim. | An heir may be restarting, and gains peers in its own wave. |
| Heal between waves and in soaks, and plan the waves anew. | Chosen. A repair can wait for one wave's copies, where it used to wait for the whole rollout. |

**A death or a crash?** A supervisor that lives brings a crashed host back and says so, so silence means the machine. A build can still take machines down, as by using up their memory.
So the run halts once the dead on the new build outnumber the living, or exceed two and a twentieth. A refused connection was considered as a sign of a crash, and dropped: killing a supervisor with its host looks the same.

## What went wrong on the way

- At first a latecomer deleted its old backend as a separate step after it had arrived. In the first test it got its share within that second, and so kept the mirror for ever. The deletion is now part of arriving.
- The first test never saw a share, and the latecomer was suspected. A cluster file that places the groups turns shares off.

## On real processes

The stage `earlier-dead-hosts` ran on four cores of a busy machine, with `--repair-after 20s` and otherwise default settings. A spare and a healed member were without power throughout, and a third host lost power in its turn.
Each command succeeded at its first run. The spare returned as the real 4e5f285d.

| hosts | answers checked | wrong or lost | forward with the death | back | forward | commit | from the return until all three had followed, and one had a share | memory |
|---|---|---|---|---|---|---|---|---|
| 25 and a spare | 277,440 | none | 123 s | 36 s | 54 s | 47 s | 25 s | 4.7 GiB |
| 60 and a spare | 569,490 | none | 278 s | 76 s | 111 s | 49 s | 34 s | 11.5 GiB |

The first passed, with a longest pause of 1.5 s. The second is undecided: six pauses took 2.1 to 4.0 s, and the machine itself stood still for 1.4 to 3.2 s of each, with half of its processor time stolen.
150 hosts were not run, since they would need about 28 GiB, and 15 were at hand.

In the first run every survey waited 5 s for the machines without power. Since then a host that was silent before, and holds nothing, gets 1 s. What that gains alone was not measured.

That still cost a rollout of thirty hosts 19 s before its first wave, and 5 s between waves, where the polls that share their requests had kept the long timeout.
Now such a host is asked with the full timeout, but a poll waits for it only 100 ms longer than for the others. A late answer makes the next poll wait again, so a host that returns and takes 2 s to report is found, which the timeout of 1 s never did.
The first poll of a command still waits in full, for up to 8 s, since a route that is asleep looks the same. Not asking at all would miss a host that returns.
Three real hosts and a frozen spare went forward in 14.2 s in place of 24.1, and back in 7.8 in place of 10.9, in one run each.

## What is left

- A wave waits for its own hosts to be taken for dead: up to 60 s, or 150 s in a restart. Giving up sooner would take a slow start for a death.
- A host that is down with replicas when a command begins still blocks it, until it is healed.
- A rollout between two builds under one name is not followed by a latecomer whose file was not replaced.
