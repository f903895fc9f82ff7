# How the documents' fourteen contradictions were mended

[An independent reading of 93481c62](where-93481c62-promised-less.md) listed them. No promise was reworded. Where the product breaks one, the page now calls that a bug.

| | the mend |
|---|---|
| b1 | The lists are frozen, so [the rig's page](../../test/promises/README.md#where-the-lists-differ) says how their wordings relate. |
| b2 | The package's guarantee stands, and points to the known issues. P7 has the exception under "Known to fail". |
| b3 | docs/kv.md states the promise, and then the open bugs that break it. |
| b4 | **Only admitted.** The Node clients can still wait 15 s. That is now a known issue, and has no expected failure. |
| b5 | docs/storage.md keeps the promise, and names a sudden full disk on bolt as a known bug. |
| b6 | Only docs/rollout.md defines the states of the way back. An attached mirror is needed for "open", and is not enough. |
| b7 | docs/backup.md says until when an earlier build opens this one's stores. |
| b8 | There is one figure, two to three times the budget. |
| b9 | The changelog no longer lists behaviour that was replaced. |
| b10 | The help says "at its highest levels". |
| b11 | The comment of package `fleet` has both exceptions. |
| b12 | docs/backup.md speaks of a minority, and of most hosts. |
| b13 | docs/formats.md says that the handshake only gains fields, and that those of f88932a2 are skipped. |
| b14 | The five lost seeds [have scripts](eased-checks.md). The README says that most known issues have a test, and not all. |
