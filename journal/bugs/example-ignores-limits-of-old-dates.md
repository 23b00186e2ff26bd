# The example approved without limit if the terminal's date was old

**Found by** an independent test of `ef148fdb`. With a date two months back, examples/purchase approved 900 at a daily limit of 100.

**Cause.** The totals' expiry came from the terminal's date, so `EXPIREAT` deleted them in the script that wrote them. A future month likewise had fresh limits.

**Fix.** The script compares the month with the cluster's `TIME`, and declines one that has not begun or whose totals are about to expire, with a margin of a day. The tutorial's script counts its TTL from the first purchase, and never lost its totals.

**Test.** `TestPurchaseWithADistantDateIsDeclined`.
