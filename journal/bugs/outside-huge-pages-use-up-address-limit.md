# A small node died under a large `ulimit -v`

**Found** by a tester of unusual machines. It could make no thread under limits of 9.5 to 11 GiB.

**Cause.** Huge pages reserved three quarters of the addresses, and Go never returns any.

**Fix.** None are asked for under a limit on addresses or data.

**Cost.** Speed, on such nodes.

**Test.** `TestNoAddressesAreTakenUnderALimitOnThem`.
