# The checks that changed with the check of the take-up

All are in [the rig](../../test/promises/README.md). No limit, load or seed changed. [The check itself](check-of-the-take-up.md) has the runs that led to each.

| check | what changed | why it is as strict |
|---|---|---|
| `documented`, in every stage | An untagged command that comes alone on a direct connection may get `ERR not run`. Before, it had to be `TRYAGAIN`. | docs/kv.md says so since the door became strict. Both count as refused, so any effect of one is a wrong answer. A tagged command may still not get it. |
| `busy`, in the stages of overload | That error counts as a refusal for overload, if its text says "overloaded". | It is the same refusal of the same commands. Those through doors and in pipelines count as before. |
| `refused` and `documented` | `UNSAFE` is a refusal, which only the new unmarked clients may get. | For any other client it is still an error that the documents do not allow. |
| `control-trust-disk` | The victim is cut off while its disk is copied. | A peer had heard the newer disk in the moment before the split, and told. The set-up was then safe, and the control showed nothing. It must be caught as before. |
| `rollWrongBuild` | It takes the number of hosts that fail during the probation. Only in the new `wrong-payments`, the bound on pauses begins again after a kill of all hosts once each group has served, which must be within 15 s. | The older stages pass 1, draw in the same order, and are bounded as before. The bound is promised for one replica down. After a kill of all, every replica of the kit replays its log. |
| founding by the earlier build | `init` gets its token there too. | 4e5f285d demands one, so five stages could not begin. |
| `behind-doors-level-2` | Doors must send batches before this build's commit, where they had to send none. The commit must then reach protocol level 3. | The earlier build is now 4e5f285d, whose own commit allows batches. `behind-doors` and `behind-doors-tls` still demand none before a commit. No stage has the application's level 2 any more, at which no supported build stops. |
| the rig's own handshake, in `doors` and `retired-calls` | It says that its sender keeps notes. | Without that it is refused as an old build, so neither stage would test the cluster's id or the retired key. |
| `daemons` | Its finding prints the processes that it judged, and not a second reading. | The condition is the same. |
| promises 125 and 127 | The stages `earlier-*` give their verdict on 181 and 182 instead. | They have run 4e5f285d since the older builds were refused, and must not say that f88932a2 works. |
| `payments`, `faulty-cells` | Their set-up is shared with new stages. | They do the same. |
