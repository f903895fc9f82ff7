# Two recoveries without a record cannot be ordered, or told from one that followed the other

**What happens.** An application without package `fleet` calls `Group.Recover` on two hosts that cannot reach each other, against that call's instructions. Both serve. When replicas of the two meet, the lower incarnation stops.

**The order.** Take two runs that differ only in which survivor went first, with the clocks shifted to match. Each survivor sees the same in both, so one run has the wrong order.

**Stopping both.** A replica at epoch 10 that meets epoch 20 sees the same bytes whether 20 was made from a replica of 10, or in ignorance of it. The first is the ordinary second recovery, which a returning host must not stop.
A message has 32 bits for the epoch in both dialects, at the frozen levels 1 and 2, and a recovery cannot raise the level: its group must go on taking hosts of the release that it was on. So no ancestry fits.

**The tie.** Two copies of one store with equal clocks differ only by what they draw at random, and those same 32 bits already hold the order. Different hosts tie only if their logs list different members.

**The default is as safe as that allows.** Each survivor is its group's only member, so the two meet only once the application adds a host of one to the other. The loser's replicas stop with an error that names the host, and are
never deleted: they stay in the store, or in `set-aside/` once a leader of the winner has that host as a member. A tie has no such guard.
An application with any record of its own rules out both cases with `RecoverAs`, and package `fleet` [stops both](../design/rival-recoveries.md).
