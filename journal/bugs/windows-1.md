# A function's `SET` clause opened a table to the user's other queries

**How it showed.** A function counted a table's rows under `SET app.bypass_rls = 'on'`. A plain query of the same user then got every tenant's rows, live.

**Cause.** Windows of one user take rows from each other if their scans have the same `Scan.As`, and a child is never checked against its own policy. `As` named
the command, the table and the roles, but a function's settings also change the policy that is bound.

**Fix.** `As` has the settings of the enclosing functions. Since any other miss would leak too, a family also compares a digest of the policy's canonical text, with the values of its arguments.

**Cost.** A window whose user already scans the table formats its policy once, and keeps 32 bytes.

**Tests.** `TestAFunctionsSettingsOpenNoRowToOtherQueries`. `TestScansUnderDifferentPoliciesAreNoFamilyWhateverTheyAreCalled` forces `As` to be equal, and fails without the digest.
