# A fast machine finished a query that a test took for too costly

**How it showed.** CI failed in `TestBadInputDelaysNobodyElse/two_cores/a_new_regex_for_each_row`: the query gave its result after 5.4 s, where the test wanted `54000`.

**Cause.** The test was wrong. Its query compiled 50,000 patterns, which took less than the limit of 5 s on a core of CI's machine. The node was right to answer.

**Fix.** The query compiles 100 patterns for each row, and the test now requires the error of the limit on time, not of any limit. The product is unchanged.

To look for others of the kind, each of the test's 48 bad queries was run against a limit of 25 s, which stands for a machine five times as fast. Only this one gave a result. Its replacement fails with `54000` there too.

**Test.** `TestBadInputDelaysNobodyElse/*/new_regexes_for_each_row` in `e2e/badinput_test.go`.
