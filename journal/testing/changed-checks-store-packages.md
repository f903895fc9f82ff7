# Checks that changed when the store was split

[The decision](../design/store-packages-and-the-verdict.md) changes no behaviour. Most of the store's tests have only new names for fields and functions. No limit, load, seed or assertion has changed.

| check | what changed | why it is as strict |
|---|---|---|
| `TestADiskThatHasOftenRunWithoutItsMarkExcusesOnlyAnOlderMark` | It moved to `internal/store/freshness`, and calls `Judge`. | It has the same record, marks and verdicts. |
| `TestANoteFromBeforeAHostWentBackIsVoidOnlyForTheDiskThatComesForward` | It sets `WentBack` in the point that it gives to `NotePeer`, and not in the private note afterwards. | The note is stored as it is given. The cases with and without the flag still expect opposite results. |
| two tests in `anchor_test.go` | They get the anchor's paths from `AnchorPaths`, and not from a private field. | The field holds what that function returned. |
| `TestTalliesLastUntilARebootOrARestore`, "a void mark" | Nothing, but `Void` now also makes a later `Close` write `DISOWNED`. Only this test calls it without `Disown`. | The test's crash fails every write to the disk, so the void mark is still the only evidence. |
| the planted bugs in `internal/store` | Their text follows the new names. | Each makes the same change. |
| `mark-not-checked`, `mark-not-needed-after-a-stop-in-good-order`, `rollback-not-stale`, `mark-of-another-generation-believed`, `mark-moved-away-still-vouches`, `runs-notes-ignored` | They are planted in `freshness`. | Each breaks the same rule, and names the same checks. |

Afterwards 21 planted bugs were run: all that moved to another file, and all whose wrong code was rewritten by hand. Each was caught by every check that it names.
The store's other planted bugs still apply and compile, and were not run.
