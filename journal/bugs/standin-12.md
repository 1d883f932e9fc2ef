# Statements that differed from PostgreSQL on the stand-in

**How it showed.** Two `USING` clauses that swap columns lost a value, and `COPY` split or joined rows. Enums in a schema, long names, `DEFERRABLE`, a child before its parent in `COPY`, sequences' limits, `NOT VALID` and `SETOF` a table all failed.

**Cause.** Each was imitated by guess.

**Fix.** `ALTER TABLE` drops first, and changes all types in one rewrite. `COPY` reads escaped line breaks and CR, and checks foreign keys at its end. The others follow PostgreSQL, as do `NOWAIT` without a key, `row_security`, the `transaction_` settings, and dropping a sequence or a table that is in use.

**Cost.** Data whose rows end in both CR and LF gets `22P04`.

**Not done.** `SKIP LOCKED` still waits on a table without a key, and `DROP INDEX` still drops a unique constraint's index. `DEFAULT 'now'` was suspected, and is refused with `0A000` where it is read.

**Test.** The scripts `constraints`, `conflicts`, `definitions`, `owners` and `sequences` in `internal/lab/primary/pgwire/testdata`, and `TestCopyIsOneStatementWhateverItsLineEnds`.
