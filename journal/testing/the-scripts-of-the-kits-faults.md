# The scripts of the kit's first faults, run again

Independent tests had found seven faults in the kit and in comparing, each with a script on real processes. Those scripts are not in the tree. They were run once each on f61102df7, with two import paths changed, since `route` and `move` have left `kit`.

| script | as it stands | why |
|---|---|---|
| `late`, `behind`, `blind`, `scattered`, `leftover`, `courier` (15 tries), `consumer-after-commit`, `state-is-world-readable` | passes | |
| `renumber`, `feed-after-restore` | fails: 10 of 10 and 534 of 534 events are dropped | Their consumers recognise repeats by group and number, as the manual once said. [The fix](../design/kit-attempts-and-event-names.md#names) gave events a name, and left the numbers as they were. With `Event.Name` as the key, and no other change, none is dropped. No released build had the old advice. |
| `taught` | cannot finish | The fault is gone: the right replica is no longer set aside, and the group stops in dispute. The script then tries to refill that right replica, is refused, and waits for a read. With `refill --from 3` for the two wrong replicas, as the error advises, the accounts add up. |

A consumer that uses group and number against today's manual still loses events after a restore, without an error.
