# Checks that changed with the anchor, and the second pass at core-10

| check | change | why |
|---|---|---|
| `noteLastCommit` in the simulator | A leader that commits a dissolve and removes its replica within one round is believed if a seated majority holds the entry, and no longer only if it is the sole voter. The commit still gets every check of `advance`. | Anchored seed 72113270 failed with "not committed", though its trace shows that two voters of three had synced the entry, and the leader had the acknowledgement. |
| `importFrom` in the simulator | The export sees no anchor, as it already saw no mark. Only anchored runs are affected. | In anchored seeds 72113501 and 72114049 the export of a restored disk was called partial. The second was traced: the anchor rightly showed an old copy. |
| `growth.pml` | With `ERASED`, its assertion excuses one case, which `NO_EXCUSE` shows and an expected failure has. | The earlier checks are unchanged, and have the same number of states. |
| the planted bugs `mark-not-advanced` and `dual-mark-omits-the-mirror` | They match the renamed call. | The same bugs are planted. |
