# fleet-4: a move onto a host that never caught up waited for ever

**How it showed.** The new host answered on its admin port, but its Raft port was blocked. `repair` never ended, printed nothing, kept the claim, and did not heed `rollout pause`.

**The cause.** Each look at a learner counted as a step that had got somewhere. So did a handover that came straight back. The pause was read only before a batch, which then ran all the same.

**The fix.** A learner that hears no leader, is full, has stopped or waits for a seat uses up the patience. Any other is waited for while some learner of the batch [makes headway](fleet-6-waits-without-end.md): more of a snapshot, or a smaller gap in the log.
It is promoted only once it is healthy, so no order blocks. A handover is no headway. The pause is heeded at each look until the placement is recorded, and `repair --watch` then waits for `--after` anew, or it would take the claim straight back.

**The tests.** `fleet/unreachable_heir_test.go`. Without the fix the repair still waited after 45 s at both levels, and the pause after 20 s. With it they end after the patience, and at once.

**The cost.** One more call for each look at a learner. One stuck group ends its batch, and the batches after it are not begun. The learners stay until the next move, and count for nothing.
