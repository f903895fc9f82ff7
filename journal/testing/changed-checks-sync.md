# Checks that changed with the store's syncs

| check | change | why |
|---|---|---|
| `TestEPOCHSVouchesOnlyForTheLastHistory`, renamed | It demanded that `EPOCHS` vouch for neither history after a recovery. It now demands that the file vouch for the new one and not the old, and for neither once a history has come back. | The first demand was the loss: [the fix](../limits/impossible-salvage-without-evidence.md). |
