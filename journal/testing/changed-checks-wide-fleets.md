# Checks that changed with the work on wide fleets

| check | what happened | why | what stands in its place |
|---|---|---|---|
| `TestAskingWhoLeadsCostsNoMoreInALargerFleetAndNeedsNoDirectory` | removed | `Client.Leaders` and `GET /v1/leaders` are gone. Nothing in this build called them. | nothing |
| `TestAReplyThatNamesAnUnknownCopyIsAnError` | removed | There is no reply 304 any more. A copy that is named and unknown is now fetched. | `TestAHostCannotPassOffItsCopyAsThatOfOthers` |
| `TestAHostStartsWithoutPlacingGroups`, and one call in retired_directory_test.go | They call `hear` in place of `fetchDirectory`. | That wrapper is gone. | the same assertions |
