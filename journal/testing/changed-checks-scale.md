# Checks that changed with the work on scale

No limit, load or assertion changed. Two tests have another set-up.

| test | change | why |
|---|---|---|
| `TestAWriteToAQuietGroupCostsOneRoundTrip` (kv) | Its stand-in host also gives the index 7 when asked for all its groups. | A door learned that index by a read of each group, and now learns it from `CLUSTER LEADERS`. The test still demands no read in 100 writes, and `After` 7. |
| the helper in `kv/scout_test.go` | It makes each route before it sets its index. | Routes are made when they are first needed. |

## A repair shares a dead host's replicas out

[The reason](../design/slow-hosts-in-rollouts.md#a-repair-doubled-one-host).

| check | change | how it is as strict |
|---|---|---|
| `TestACellTakesOneHostForEachThatItLoses` | Its case with spares is now `TestACellTakesOneSpareForEachHostThatItLoses`, unchanged. Its case without demanded at most 8 peers and 5 waves, which is to demand that one host takes everything. | It is not: that was the bug. `TestWithoutASpareNoHostTakesMuchMoreThanItsShare` demands at most 38 replicas where there were 67, and still no needless copy. It allows 16 peers, and a sixth wave with fewer zones than replicas. |
| `TestANewHostJoinsOneCell`, `TestARebalanceCopiesLittleMoreThanItMust` | The placement with one borrowed host is now built directly, since only 4e5f285d makes it. | The limits are the same. Two cases were added for the new placement, one of which allows 38 copies. |
