# proxy-2: a flooded proxy refused late, and took three times its budget

**Found by** earlier tests of overload. Both were known issues.

**How it showed.** In a lasting flood each command was retried for 2 s or more before its client heard of the refusal. A full proxy took two to three times its memory budget.

**The causes.** Each call found out by itself that the overload lasted. The proxy's process left Go's collector to double the heap.

**The fixes.** Once a call has missed its turn, its group's like calls end at their first refusal (`shed` in `route/dispatch/call.go`), unless an attempt may have run. The proxy's process tunes the collector as a host does. With stalled readers of 100 KB values, its peak fell from 698 to 448 MiB, in one run each.

**What remains.** That is still 1.75 times the budget, so `TestAFullServerTakesLittleMoreMemoryThanItsBudget` still fails. A caller of ioredis or node-redis still waits behind another's pipeline, since replies on their one connection come in order.

**The test.** `TestInALastingOverloadADoorRefusesAtOnceAndStillRetriesSmallCommands`. No test covers the collector's setting.

**The cost.** The collector took a quarter more of the proxy's processor time with 9,000 clients, and none more with 300, where the proxy is some 25 MiB larger.
