# driver-110: status called the way back open in two cases in which `rollout back` fails

**Found by** an independent test of the operator's tools, on real processes. Nothing was lost.

| how it showed | the cause | the fix |
|---|---|---|
| A host had started the old release on the folder beneath its missing volume. | Status passed over a host that seemed to be back already. The driver refuses any store that is not accepted. | Status looks at that first. |
| A firewall kept a host from the admin ports of the directory's hosts, so it could check no order. | Status inferred a cut only from Raft. | A host reports that none of those has answered it for 30 s, in a field that earlier builds skip. |

**The tests.** Two new cases of `TestStatusCallsTheWayBackOpenOnlyIfTheDriverWouldTakeEveryHostBack`, and `TestAHostReportsThatTheDirectorysHostsHaveLongNotAnsweredIt`.

**The cost.** After the directory's hosts have all been away for that long, the way back stays narrowed for up to 10 s more.

**What is left.** The cut is not seen for its first 30 s, nor on a host that has a replica of the directory, and the dry run does not name it.

Both of the finder's scripts now pass.
