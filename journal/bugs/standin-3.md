# A migration changed what a view or a policy meant

**How it showed.** After `ADD password`, a view with `*` over `USING` showed the passwords in another column. New columns, names and overloads captured names in policies, and `CASCADE` dropped a policy that was broken for another reason.

**Cause.** Definitions are text that is bound again at each use, and joins that merge columns were left unqualified.

**Fix.** The binder in `ddl` knows joins: it spells out stars and `NATURAL`, and qualifies every name that it can, in older definitions too. `keepingMeanings` compares what each name stands for before and after a change, and refuses a difference. A new or dropped function is marked, to find the calls that would choose it. `CASCADE` drops only what the statement broke. `RETURN` and `BEGIN ATOMIC` bodies count as definitions. A column that `USING` names keeps its old name there, as an alias.

**Cost.** A few rare migrations get `0A000`. `docs/reference/stand-in.md` lists them.

**Not done.** A `RETURN` body that an earlier release stored looks like a quoted one, and follows no rename until it is made again.

**Test.** `TestScripts/definitions.sql` in `internal/lab/primary/pgwire`, whose answers were recorded from PostgreSQL 18, and `TestWhatWouldChangeADefinitionIsRefused`.
