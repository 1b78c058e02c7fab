# Why the small scenarios missed their goals

## Waiting for lost updates

A new leader awaited lost updates for up to two periods, and in every large cohort some member is missing anyway. A partition at the seal of `three_sites` delayed its round by 1.4 periods.
