# A setting's default became every subscriber's tenant

**Fixed.** A reviewer (a model) found it in the docs, where it was stated as a feature.

**How it showed.** After `ALTER DATABASE … SET app.tenant = 'acme'`, a user of zeta got acme's rows while the setting was unmapped. Once it was mapped, a visitor without the claim did.

**Cause.** A subscription had the settings of a login. That is exact, but the application's server replaces the value for each request, and nothing in the database shows that. `app.region = 'north'` and `app.tenant = 'acme'` look alike.

**Fix.** The operator decides, with `--setting` or `--fixed-setting`, and until then a query that reads the setting is refused. That also makes every lost list safe.

| case | options | chosen |
|---|---|---|
| mapped, with a default, and the token lacks the claim | The default leaks a tenant. `NULL` opens a policy such as `locked IS DISTINCT FROM 'on'`. | Refused. |
| the same with an empty default | It is the usual way to keep `current_setting` from failing, and is nobody's value. | It reads as empty, as before. |
| fixed, and the role has no value | `NULL` is what a login has, but the application may have a value from the role that it logs in as. | Refused. |
| both mapped and fixed | "The claim, or else the default" is the old leak, one flag away from the error that asks for a decision. | The setup fails. |

The missing claim is tested among the query's checks, when it is bound to a token. A `RAISE` inside the expression would fail only once a row reached it, and the planner treats one as a guard, which can cost the policy its probe. The check leaves the plan as it is for a claim without a default.

**Two more holes of the kind,** found by reading the description's SQL. The server's default was only asked for names that the schema has beside `current_setting`, so a mapped name that reaches it as an argument looked unset. And a value for the nodes' own login hid the server's. Both now count as a default whose value is withheld.

**Two that a tester (a model) found afterwards.** Both gave `NULL` to a token without the claim, which opened a policy such as `locked IS DISTINCT FROM 'on'`.

- The default was on the role that the application logs in as, such as PostgREST's `authenticator`. `SET ROLE` keeps it, but only the subscriber's role was asked. Now the default of any role that can log in counts for all. Memberships cannot narrow that, since a server need not switch to the token's role at all. The cost is a refusal where only an administrator's login has `app.bypass_rls`. An empty default for the subscribers' role ends it.
- The server's default was missed if a pattern mapped the setting and its name reached `current_setting` through a helper, as in `config('app.locked')`. A fixed setting that was read so was refused as a secret. The search for names that may be read now follows one such call. With 3,000 functions and 500 views, describing the settings takes 64 to 76 ms in place of 47 to 61 ms (three alternating runs on PostgreSQL 18).

**A helper's helper, dollar quotes and the subscriber's own SQL** still read a server's default as `NULL` under a pattern. Following calls further would leave the next way to spell a name, and placeholders are hidden from `pg_settings`. So the catalog now says which names were asked about, and any other name under a pattern needs its claim. To keep that refusal rare, every dotted word in the schema under a pattern is asked about, with its value withheld. I had feared for helpers such as `current_setting('app.' || key)`, but computed names were refused already. `request.jwt.claim.*` in a subscriber's own SQL stays unset, since refusing it would end the queries of visitors to guard against a default that nobody has a use for. The test is `TestAServersDefaultIsNeverTakenAsUnset`.

**A third tester (a model) found two more.** An empty default in the server's configuration read as `NULL`, because the probe took an empty value for none. And the search for names stopped at a dollar sign, so `request.jwt.claim.a$b` was never asked about. The same test has both. Mixed case held, and so did computed, non-ASCII and `name`-typed names under a pattern.

**Listing.** `setup` and `check` search the text of policies, views and functions. Planning each table instead would show one setting at a time, and miss functions that only queries call. A name that is passed through a function's argument is not listed, and is still refused.

**Cost.** Set-ups that relied on a default need one flag. Visitors are refused where a mapped setting has a default, also if the branch that reads it would not have been taken for them.

**Tests.** `TestADefaultIsNoTenantUntilItIsDeclaredFixed`, `TestSettingsAreThoseOfALogin` and `TestSettingsThatNeedADecisionAreListed`.
