# pauses-43 (known-46): a data lane that flaps by itself is not found (open)

**Found by** the tests of [the detector](../../design/judging-the-path.md#real-links-drop-packets), when only silences of all lanes came to add up.

**Why no rule on these signs mends it.** `TestSilencesAddUpUnlessTheyAreShortOrRare` demands a verdict on a data lane that is silent for 0.3 timeouts and open for 0.5.
`TestShortSilencesOfTheDataLaneAloneDoNotAddUp` forbids one on a lane that is silent for 0.6 and open for 0.1, as on a full link. The second is worse in every way that the detector sees. A rule that passed both would blame the better lane.

**What could.** Another sign, such as how many bytes pass while the lane is open, beside what the host's other links carry. That was not built: to add up such silences has caused 34 to 57 elections under overload, which is the commoner trouble.
