# A generated function took an array for JSON, and found other rows

**Found by** a tester (a model) of the clients.

**How it showed.** For a `jsonb` parameter, `[]` found the rows with `{}`.

**Cause.** `fanlight types` declared it as `unknown`, but an array goes as one of PostgreSQL's.

**Fix.** Its type admits no array. A string stays JSON text, as the manual says.

**Wrong turns.** Having the function call `JSON.stringify` would encode twice for programs that follow the manual.

**Cost.** A program that passes `unknown` must say more.

**Test.** `TestTypeScriptOfNamedQueries`. The tester's script checks no types, so it still finds those rows.
