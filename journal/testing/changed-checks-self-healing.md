# Changed checks: self-healing, readiness and drains

| test | what changed | why |
|---|---|---|
| `TestADrainThatAKilledDriverLeftBlocksNoPlan` | The drain is ordered under the driver's claim, as a real driver orders it. | It used an operator's order to stand for the driver's. That now lasts, and must block the plan. |
| `TestARolloutNeverTakesASecondReplica` | After host 4's restart, it also demands that the rollout is still refused, and then undrains the host. | It relied on the restart to end an operator's drain. |
| three tests in `fleet` that wait for a host | They call `Agent.Ready`, which is stricter, in place of `ready`. | The method was replaced. |
| `TestStatusDoesNotCallTheWayBackOpenOnceTheOldProgramIsDeleted` | It is an ordinary test, unchanged. | driver-33 is fixed. |
| `TestARepairDoesNotUseUpAHostsMemory` | It is an ordinary test, unchanged. | fleet-5 is fixed. |
