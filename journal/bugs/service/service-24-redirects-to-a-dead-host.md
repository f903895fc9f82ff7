# service-24: a host of another cell redirected to a dead host

**How it showed.** After a blackout with one host dead, a host of another cell went on sending some keys there. The blackout had no part in it: with one of ten hosts killed, 64 of 524 redirects named it, as many after six seconds as in the first.

**The cause.** A host without a replica knew a group's leader only if some client had just asked it for the slots. Otherwise it picked a member at random, or while it stopped or caught up, the preferred leader.
A connection that pipelines then keeps that address for as long as its slot is closed. Nothing wrong was answered, but `redis-cli -c` and others give up at a refused connection.

**The fix.** Before it redirects a stock client, such a host asks who leads, as it does for `CLUSTER SLOTS`. If the group has no leader, it picks among the members that lead another.

**The test.** `TestAHostOfAnotherCellRedirectsOnlyToAHostThatRuns` failed in all four cases without the fix. On the real processes above, none of 524 redirects named the dead host.

**The cost.** Such a redirect waits for the answer, 300 ms at most. All redirects of the next 100 ms or more share it. The Go client causes none.

**Attack.** Someone else read the new goroutine against a slot's order and the end of a connection. The request counts as started and holds its memory, so nothing overtakes it, and it is not used again.
But an answer of nil from `ServerOptions.Leaders` was not shared, so a pipeline's redirects waited 300 ms each, in turn. It is now (`TestRedirectsShareASurveyThatFindsNothing` took 6 s, and failed). `afloat host` says nil only at once.
