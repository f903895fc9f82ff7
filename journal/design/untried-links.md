Decision: status has every link between voters tried when it looks, and calls unknown what has not passed in the last 5 s. Code: fleet/untried.go, internal/transport/trial.go.

# Links that were not lately tried

## The problem

A host tried one link every ten seconds, so with 64 peers a fault could go unseen for eleven minutes. A cut from the directory's admin ports showed after 30 s.
Meanwhile status said `open` of a way back that the driver would have refused, and named nothing. `TestStatusNeverPassesOverAnIdleLinkThatHasFailed` has that case.

## The options

| option | why not, or what it costs |
|---|---|
| List the links whose turn is overdue | With four peers three links in four are always older than ten seconds, so a sound fleet is always mostly unknown. |
| Try all links on a timer | 96 KiB a link and round, for ever, though nobody looks. |
| Try inside the report | A report would wait for a trial, and a slow one would count as a host that is down. |
| **A second request, which tries what has not lately passed** | Chosen. One more request for each host. A sound link answers in a round trip, so a sound fleet shows nothing. A bad one costs status a second. |

A link costs 96 KiB at most once in 5 s, however many watch. Links exist only between voters of one group, so their number grows with the fleet and not with its square.
The route to the directory is tried only in a rollout, since only orders need it. That is one read for each host in 5 s.

## Rules that came with it

- Unknown does not make the fleet unhealthy. Under load a trial can be slow, and `status` is what scripts wait on. It does make the way back `unknown`, if the driver would pass over a host with all such links cut.
- A trial that stays out for 5 s makes the link a problem. One that may be queueing behind a snapshot, or whose control connection has changed meanwhile, gets no verdict, and stays unknown.
- Hosts of 4e5f285d lack the request. Without more, every rollout from that build would have shown `unknown` until most hosts were new. They answer `safe-to-stop`'s order only when the trials have passed or 5 s are up, so an answer within a second is a pass.
  They cannot try their route to the directory, and are already where going back leads.
