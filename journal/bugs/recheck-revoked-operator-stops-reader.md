# Revoking a built-in function stops the reader until the next setup

**Open.** Found by running older checks again. After `REVOKE EXECUTE ON FUNCTION textregexeq FROM PUBLIC`, no commit arrives. Results are marked stale, and `status` asks for the setup, which grants the function to the nodes' role.

**Cause.** The reader's statements, and the functions that describe the catalog, match patterns as the nodes' role.

| option | why not |
|---|---|
| Keep the reader's statements to comparisons | The revocation itself is a change that must be described. Describing reads stored expressions and bodies with about thirty patterns, and would need a parser in PL/pgSQL, whose string functions can be revoked as well. |
| Grant such functions at every setup | Every dump would then have grants on built-in functions, as only a hardened database's does now ([known-8](known-8.md)). |
| Let a node grant them to itself, through a definer's function | It takes a superuser's setup, and undoes an administrator's revocation without being asked. |
| Describe as the setup's superuser | Printing a value can run a table owner's code. |

None was built.

**Test.** `TestAFunctionThatIsRevokedAfterTheSetupStopsNoReader`, which is expected to fail.
