# Slow and dead hosts: what the run of 600 left to mend

**Decision.** A repair without a spare shares a dead host's replicas out. A restarted host is waited for while it makes progress. A slow host is not the canary. A rehearsal says what it waits for, and goes on without a starved second fork.
**Holds:** yes.
**Code:** `fleet/succession.go`, `awaitCaughtUp` in `fleet/restart.go`, `fleet/canary.go`, `rehearsal/calls.go`.

[The run](../results/where-the-time-goes.md#full-size) gave no wrong answer, and showed each of these.

## A repair doubled one host

Six hosts were dead, and six others went from 33 replicas to 66 or 67. The check of memory could not help: hosts of 4e5f285d report none, and these were still empty.
A host now takes replicas until it has an eighth more than the mean, and then comes last in its zone. Three hosts of 600 are lost here, in five zones:

| a host's share | most replicas | most peers | waves, with 60 hosts in one zone |
|---|---|---|---|
| twice the mean, as before | 67 | 8 | 5 |
| a quarter more | 42 | 8 | 6 |
| **an eighth more** | 38 | 10 | 7 |

Real hosts with 41 replicas [had 3.66 GB resident of 3.88](../testing/full-size.md#the-full-run), so a quarter leaves too little slack. The price is paid until a new host comes and `afloat rebalance` has run: more peers, perhaps a wave more, and 38 copies in place of 33 in that rebalance.
Zones still come first. So where a zone has one other host, that one takes everything, if it reports room for it or reports no memory.

## The start timeout took back hosts that were loading

Two starved hosts had not loaded 2.75 GB in two minutes. Each was restarted on the old release, where it had to load all that again, and the rollout halted.
The timeout now counts from the last progress: more bytes restored or pulled, more groups that count on the host, or a lag that has fallen further below its peak. A host of 4e5f285d reports no restored bytes, so going back each replica must load within the timeout.
A restore that fails and begins again looks like progress, so ten times the timeout still ends the wait. A longer default was no mend: it only moves the limit, and makes every broken release wait longer.

## The canary was the slowest host

**My first guess was that the driver takes whichever host is first.** It does, unless a replica has lagged for half the patience. That host is then "ailing", and goes before all others so that its restart can mend it. A starved machine lags for ever, so it became the canary, and all waited 269 and 520 s for it.
It must still go before its peers, but need not go alone. On thirty machines the two starved ones had mean syncs of 15 and 22 ms, and all others 1.3 to 3.8. Commit times did not tell them apart (58 and 126 ms, against 10 to 118), since those also depend on a host's peers. Both releases report their syncs.
So a canary whose mean sync is over twice the median, plus 1 ms, changes places with the quickest host of a wave that shares no group with it. Always taking the quickest would make a plan differ from its run for no reason.

## The rehearsal waited in silence

Forks run at the lowest priority, and a machine with no idle time hardly runs them. A host may take ten minutes to make its forks and 90 s for a round, and the driver waited for the last of several hundred.
It now says which hosts it waits for. Once three quarters have answered, and each group of the rest has a fork that has, it waits as long again and at least 10 s. A level that hangs or crashes does so in both forks, and is still waited for.
What is lost is the comparison of two forks for those few groups. The timeouts stay, since they are what finds a level that hangs.

## Left as it is

- **A host can lack a roster after the commit.** The first rehearsal of the scripts had no marks, so each host's first start on the new build asked the fleet. With two hosts dead and no roster from 4e5f285d, that inquiry never settles, and so no roster is saved.
  One dead host was retired 20 s before the blackout. But a host that is no keeper is asked again only each minute, and one whole cell then waited for a vouching. That is the likely cause: a trace in a later run showed the empty roster, and three later runs passed. It costs time and no write, and is a known issue.
- **A commit that is run again compares again,** unless it had been recorded. That took 45 to 80 s of a run that is seldom repeated. A comparison counts only for the patience, since it is the last check before the point of no return, and the second run began later than that.
- **The paced readings,** before a mirror is deleted and before a switch back, ran at 17 to 36 MB/s. The core was 10 to 12% idle meanwhile, and reading and hashing 36 MB/s takes about 7% of one, so more than twice that rate would come out of the writes.
  The remedy is to read less. A snapshot that both backends name is not deleted with the mirror, so that reading could leave it out. That changes a rule of safety in the store to shorten a wait during which everything serves, and was not built.
- **Loading state** is bound by the core, which was 1% idle. In a profile of 20 s the restores had 8.2 s of it: 3.6 for `pread`, 1.9 for SHA-256 and 1.6 for copying into fresh pages. [Reading past the cache](stragglers.md#with-it) had already halved the first. The tunnels, the hypervisor and live traffic have the rest.
- **The 39 failed writes** were all at one generator, which had lost over half of its time for 40 s and resent 29,000 packets, while no other saw a pause of 2 s. Nothing points at a host. The next run chooses its generators by a trial.
