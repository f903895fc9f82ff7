# Checks that changed with the work on scale

No limit, load or assertion changed. Two tests have another set-up.

| test | change | why |
|---|---|---|
| `TestAWriteToAQuietGroupCostsOneRoundTrip` (kv) | Its stand-in host also gives the index 7 when asked for all its groups. | A door learned that index by a read of each group, and now learns it from `CLUSTER LEADERS`. The test still demands no read in 100 writes, and `After` 7. |
| the helper in `kv/scout_test.go` | It makes each route before it sets its index. | Routes are made when they are first needed. |
