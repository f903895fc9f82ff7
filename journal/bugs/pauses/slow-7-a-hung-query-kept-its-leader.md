# slow-7: a leader whose query hung kept leading

**Found by** reading, and stated as an exception in the promises.

**How it showed.** In a group without writes, every read through the leader timed out for as long as one query hung, and the leader called itself fit.

**The cause.** A hung state machine showed only as a leader that had applied less than its followers.

**The fix.** A replica whose job of queries has lasted for the request timeout counts as damaged, and so hands over. A shorter time would pass the leadership round among replicas whose queries are only slow.

**The cost.** A query that outlasts the request timeout costs a transfer, and status shows that replica as damaged until it returns.

**The test.** `TestALeaderWhoseQueryHangsGivesWayThoughNobodyWrites`.
