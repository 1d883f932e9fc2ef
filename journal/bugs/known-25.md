# Another role's trigger runs as the superuser who reruns the setup

**Found by** a tester who checked what [an earlier fix](dump-by-other-role.md) had listed as its cost.

**How it showed.** After a restore under `ALTER DEFAULT PRIVILEGES GRANT ALL`, the holder put a trigger on `fanlight.control`. It ran as the nodes' role and as the setup's login.

**Cause.** The privileges were taken back later, but nothing looked for what had been made with them. With a default privilege on schemas, the holder could also add an overload of one of Fanlight's functions.

**Fix.**

| What another role can define | Now |
|---|---|
| a trigger, or a replaced `guard` | The setup drops it before it writes. A node's write fails at planning, and the node then drops it. |
| any object in the schema | The setup, each node's login, each pass of the publisher and each planned write refuse it by name. |
| a rule, default, constraint, policy or index | Those take the table's owner, and a table of another role's is such an object. |
| a whole schema `fanlight`, while there is none | A node refuses one whose owner could not have run the setup, and closes a session that found none. |
| an overload that is committed just after a check | No lock covers `CREATE FUNCTION`, so each call gives exactly its function's types, and nothing can fit better. |
| a domain with a function's name | The same. PostgreSQL reads `f('literal')` as a cast to it, which runs its `CHECK`. |
| a function or operator on the event triggers' search path | An owner's whole setup ran with that path, so its calls of `unnest` met another role's `public.unnest(text[])`. A schema now leaves the path if it has such a namesake, or if others may create there and no trigger needs it. |
| a function, a table or the schema itself under Fanlight's own name, made while a restore has yet to | A login notes whether any other role could: by `CREATE` on the database, or by default privileges on schemas. If so it refuses a schema without the control table's key, which a restore drops first and makes last. And each transaction that uses the schema first sees that this key is still the one that it checked. |
| a cast | No change. One between built-in types takes a superuser. |

**What would not have worked.** Trusting the name `guard`, or its function: `CREATE OR REPLACE TRIGGER` needs no ownership, and its `WHEN` can call anything. So the whole definition is compared.
A check in a statement of its own leaves a gap, and one in the `WHERE` comes after statement triggers. An immutable function runs at planning, with the table locked, and again when its triggers change.

**Cost.** One more statement in a login's round trip. A heartbeat's kept plan has no check in it. A session repeats the login's check every 10 s, unless a catalog is locked. In a database where another role could take a name, each heartbeat and each look takes one more round trip. A role that inherits the schema by `REASSIGN OWNED` needs `REPLICATION` unless it owns the database.

**Wrong guess.** The first fix said that sessions have only `pg_catalog` on their path, and forgot the event triggers. Closing the schema before each use was considered for overloads, but a session
does not notice a restore in one transaction, and a revocation does not stop a transaction that is open.

**What remains.** A transaction that has passed its check, and is then held up for all of a restore's drops, can still call such a function. So can a session within 10 s of the grant that first makes this possible.
A lock in each transaction would close that, but the restore would then wait for nodes, and nothing would be won. PostgreSQL's own restore already gives the function away: its `CREATE FUNCTION` fails, and its `ALTER FUNCTION … OWNER TO` succeeds.
A definer's function of the other role's then runs as the dump's owner. That was tried on version 18 with no Fanlight at all, and holds for any function of any dump. So no fix in the nodes can end this, and only a restore in one transaction does.
If an event trigger needs a schema that others can write, or the printed script is run, a namesake that is committed there during the setup is called, as it would be by the owner's own migrations.

**Tests.** `TestAnotherRolesTriggerIsDroppedUnfired`, `TestAnotherRolesObjectInTheSchemaIsRefusedByName`, `TestNoOverloadWinsACall`, `TestAnotherRolesFunctionOnTheEventTriggersPathIsNotCalled`.
`TestANodeCallsNoFunctionThatTookTheNameOfOneOfItsOwn` has the restore.

**Weighed again, and not built.** The check is a round trip of its own, so a lock would have to join each statement's transaction, which the driver's hook cannot do. The restore would still hand over the function.

**Why no fix is possible.** The hand-over was tried again on 18 without Fanlight: after the failed `CREATE FUNCTION` and the `ALTER FUNCTION … OWNER TO`, the other role's definer ran as the new owner. That owner made the nodes' role, so nodes add no power.
With `--no-owner` nothing is handed over, but the function still stands under the dump's name, where the restore's own checks and indexes or the application would call it as a node does.
A node must also have been held up inside one transaction for all the drops, and the server ends a pooled session after 5 s of that.

**Listed again.** A sentence in the limits is no fix, so this is a known issue with its expected failure, `TestANodeThatIsHeldUpCallsNoFunctionOfAnothers`.
