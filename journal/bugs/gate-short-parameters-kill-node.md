# Short parameters were parsed to gigabytes

**How it showed.** 900 `jsonb` parameters of 1 kB, full of `1e131000`, each became 15 MB. Found by a tester of the gateway (a model).

**Cause.** `Bind` parsed all parameters before it made its meter.

**Fix.** Each value counts as it is parsed, against the 64 MiB and 200 ms of a query's arguments, and the loop pauses for others.

**Cost.** None for ordinary parameters. The 64 MiB are for each runner, and are not in the node's account.

**Test.** `TestLimitsGoByWhatAQueryBecomes`.
