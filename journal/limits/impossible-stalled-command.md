# A stalled restart command may yet act

**What happens.** A driver runs an operator's `--restart-command`, which stalls, say in `ssh`. Another driver takes over. The command then goes on, and restarts its host.

**The risk.** A restart at a moment that nobody chose, against promise 31. It loses no write. Later drivers inherit a record of the command, and restart none of that host's peers meanwhile.
So it can stop a group only beside another fault, or after the record was given up with `--forget-commands` or lost in a recovery of the directory.

**The argument.** The command is not Afloat's, and acts through the system, which asks no host. Between any last check and its effect, it may stall for any time.

**What was tried against it,** by someone who had not written it.
- *Killing it when the claim is lost.* The driver may be the one that is frozen, and what `ssh` has begun elsewhere outlives `ssh`.
- *Having the host ignore the signal unless the claim is current.* The system then kills it, which is worse. And an operator must always be able to stop a host.
- *A check inside the command.* That narrows the gap, and does not close it.
- *Having the command only prepare the release, and the host exit by itself on an order that names the claim.* That is fenced, and is what `afloat supervise` does. It is another way to restart, and no cure for a command that stops the host.

**Verdict.** It cannot be mended for an arbitrary command. Use `afloat supervise` if that matters. `TestTheRestartCommandOfASupersededDriverDoesNotAct` shows it, and is expected to fail.

**Attack.** A third reader looked for another way, and wrote none. A watchdog process that kills the command's process group would outlive a frozen driver, and pass this test. But it cannot reach what `ssh` has begun,
and a command that is killed between its stop and its start leaves the host down, which is worse than a late restart.
