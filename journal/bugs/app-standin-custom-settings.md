# The stand-in dropped SET FROM CURRENT, and forgot custom settings

**Found by** a tester (a model) that wrote an application.

**How it showed.** A function with `SET app.tenant FROM CURRENT` read its caller's value. After `SET LOCAL` and a commit, a custom setting was NULL where PostgreSQL has `''`.

**Cause.** The switch over a function's settings took what it did not know for `RESET`. A custom name existed only in the maps that a commit or a rollback replaces.

**Fix.** That switch names each form, and its default is `0A000`. Setting a custom name adds it to the session's defaults, which nothing takes back.

**Cost.** `FROM CURRENT` is refused. Write the value instead.

**Tests.** `repeated.sql` in `pgwire`'s `TestScripts`, and `ddl`'s `TestRefusalsNameTheConstruct`.
