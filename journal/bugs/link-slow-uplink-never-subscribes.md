# A query that takes over a minute to send never loads (open)

**Found by** a tester of the clients (a model).

**How it shows.** 300 kB of parameters go over an uplink of 32 kbit/s.

**Cause,** as that tester read it. One deadline covers a whole request, and only a resume moves it on as bytes arrive. Do that for every request after a good token.

**Why it is open.** Leaks, losses and wrong answers came first, and no fix was tried.

**Test.** `go test ./e2e/open -timeout 0 -bugs link-slow-uplink-never-subscribes` is expected to fail.
