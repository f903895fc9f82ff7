# Checks that were changed with the engine's fixes

| check | change | why |
|---|---|---|
| The simulator: a kill with an attached mirror costs no standing | Not asked of a start that draws a new id, after a kill between a peer's news of an old disk and the end of its handling. | That start must make the replicas stale. Seed 73108055 took that for a fault. |
