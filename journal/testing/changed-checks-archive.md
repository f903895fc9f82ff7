# Checks that changed with the archive

| check | change | why it is as strict |
|---|---|---|
| `TestAStalledArchiveStopsNoWriteAndGoesOnFromItsLogOrFromSnapshots` | The store hangs, and the test waits for that before it writes. | In 2 of 20 runs on the real clock a cut had copied the new entries before it met the stall, so there was rightly no gap. The assertions are the same, and the gap is now certain. |
| the stage `payments` | The judging of a restored fleet is a function of its own, which `archived-payments` also calls. | No line of it changed but the promise's name. |
| `TestAStandbyFollowsThePageAndTheMoneyAddsUp` | The promotion onto hosts that serve is now given `--program`, and must name the hosts as its reason. One with a wrong program is added, and then a new cut is awaited. | The program is now tried first, so without it the old case would have been refused for that. It still demands "was not fenced", and the new cut proves it. |
| `TestAnArchiveIsPrunedByAgeAndAFenceEndsIt` | It calls `Fence` and then `Newest`, where `Fence` returned the last cut. | The assertions are the same. |
| `TestARealServerKeepsTheRulesOfAStore` | It also lists from a name on. | Nothing was taken out. |
