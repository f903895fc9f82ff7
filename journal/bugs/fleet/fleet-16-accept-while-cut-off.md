# fleet-16: `Host.Accept` returned nil on a host that was cut off

**How it showed.** The call succeeded, and the group's leader did not know that the store was accepted.

**The cause.** It waited only for replicas that hear a leader. It cannot wait for the others, since a group may need the acceptance to be recovered.

**The fix.** If a replica that counts hears no leader, and its seat is not accepted, the call returns `ErrUnconfirmed` after two election timeouts. The store is accepted all the same. `afloat host accept` asks the leaders itself, and is unchanged.

**The test.** `TestAcceptOnAHostThatIsCutOffDoesNotSayThatItsGroupKnows`. Without the fix the call returns nil.

**The cost.** A caller that accepts a store in order to recover a group waits that long, and must let that error pass.

**Attack.** Its test passed 20 runs on busy cores. By reading, a host whose replicas are all stale or missing still returns nil when it is cut off. No group counts on it then, and the store's acceptance goes into the seat that it is given.
