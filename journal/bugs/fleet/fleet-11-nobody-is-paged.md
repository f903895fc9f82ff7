# fleet-11: nobody was paged when all of a group's hosts were down

**How it showed.** With a whole cell or the whole fleet down, only tickets fired. And a repair that got nowhere muted the alert about the groups that it was to mend.

**The cause.** Only a running replica reports that it has no leader. Any holder of the claim counted as a rollout.

**The fix.** `AfloatManyHostsDown` pages once three hosts, or all, have been down for five minutes, or none is scraped. Only a driver that has waves mutes `AfloatGroupsUnderReplicated`.

**The tests.** `fleet/metrics/alerts_fire_test.go`, which needs promtool. Without the fix no such alert fires in an hour.

**The cost.** The rule does not know the placement, so three hosts of different cells page too. Where groups have fewer than three replicas, its number must be lowered.

**Attack.** Nothing was found, by reading the rules and the metrics that they name. The tests passed ten runs.
