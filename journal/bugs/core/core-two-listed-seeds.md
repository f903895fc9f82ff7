# Seeds 271102149 and 271113420

Neither lost a write or gave a wrong answer.

**271102149: no leader after a blackout.** The group had two learners. One of them knew too few hosts to rest on fences, and two hosts whose stores were not accepted had not answered it.
So it answered the voters' roll call as a stale replica does, which is the rule. But a learner's status never said what it waited for, and the voters' said that it had lost its disk or could not be asked.
The simulated operator accepts the stores that a status names, and so did nothing. Such a learner now names those hosts. `afloat status` shows one replica's reason for each group, which may still be a voter's; the vouching that it advises works.

**271113420: a replica was set aside without cause.** Its host had been removed, and added again, in a term that had leapt. In one round it heard of the removal, which it rightly doubted since its log ended before the leap, and took an entry of the new term.
The checker judged the log that was set aside, and by that there was no leap. A replica that doubts its removal now takes no more entries. The checker is unchanged.
