# `--max-sql-bytes` could not raise the limit

**How it showed.** Under 262144, a query of 70,017 bytes got "the limit is 65536". Found by a tester of the gateway (a model).

**Cause.** The parser had a limit of its own.

**Fix.** `parse.Query` takes 1 MiB, with a stack to match. The operator's limit is checked by one function, for the node, `check`, `types` and `explain`, which all take the flag.

**Cost.** A node does not start with a value above 1 MiB.

**Test.** `TestLimitsGoByWhatAQueryBecomes`.
