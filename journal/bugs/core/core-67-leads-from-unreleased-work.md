# core-67: two failures of the unreleased work are not bugs of 93481c62

**Found by** the checks of 259e59f9.

- **Seed 9604976** failed there because a healthy idle group did not fall asleep. 93481c62 has no sleeping groups, and the seed passes on it.
- **Promise 76** broke in the set-up of the stage `payments`, which 93481c62 lacks. By that run's own account, the stage placed a hold without waiting for its account to be funded. The reply was not recorded, so that cause is inferred.

Nothing was changed.
