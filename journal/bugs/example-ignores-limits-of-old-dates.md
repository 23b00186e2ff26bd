# The example approved without limit if the terminal's date was old

**Found by** an independent test of `ef148fdb`. With a date two months back, examples/purchase approved 900 at a daily limit of 100.

**Cause.** The totals' expiry came from the terminal's date, so `EXPIREAT` deleted them in the script that wrote them. A future month likewise had fresh limits.

**Fix.** The script compares the month with the cluster's `TIME`, and declines one that has not begun or whose totals are about to expire, with a margin of a day. The tutorial's script counts its TTL from the first purchase, and never lost its totals.

**The day** is not checked, which is no bug of the store: the date is an argument of the purchase, and the example and the tutorial send several dates in one run to show the monthly limit.
A caller that passes other days of the month gets their daily limits, up to the monthly one. Both now say that the date must come from a trusted clock.

**Test.** `TestPurchaseWithADistantDateIsDeclined`.
