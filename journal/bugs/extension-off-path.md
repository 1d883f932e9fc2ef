# `citext` compared by case on Supabase

**Found by** a model that ran Supabase's migrations on plain PostgreSQL.

**How it showed.** `WHERE email = 'ann'` missed the row `Ann`, which the application's API found. Nothing was refused or logged.

**Cause.** Supabase keeps extensions in the schema `extensions`, and PostgREST adds that to the search path of each request. A subscription has the path of a login of its role, which lacks it.
PostgreSQL then casts `citext` to `text` without a word, and so did we. The answer was exact for a session that the application never has. The catalog does not show what an API adds.

| option | verdict |
|---|---|
| Add `extensions` to every path | A guess, and wrong for an application that logs in directly. |
| Refuse all queries while an extension is off the path | That is every Supabase project, though most of its extensions change no name's meaning. |
| Say it in the guide | It did, under settings. A wrong row needs more than a warning. |
| Refuse a use whose meaning depends on it | Chosen. |

**Fix.** Once an operator, function or aggregate has been chosen along the session's path, the binder chooses again with each extension's schema appended. If the extension's own then wins, the query gets `0A000`,
with the `ALTER ROLE` that mends the path. That holds for any extension, and in the bodies of functions that inherit the path.

Whatever no API can change stays as it was: views, policies and other stored text, qualified names, functions with their own `search_path`, and schemas that the role may not use.
So does a name that has no meaning on the path, which fails as in PostgreSQL. `intarray`'s `&&`, `@>` and `<@` pass, since they fail for a NULL element and otherwise agree with the built-in ones.

**Cost.** An application that really compares `citext` by case must say so, with `::text`. Planning chooses twice only for a name that an extension off the path has. That was not timed.

**Tests.** `names.sql` in `TestAnswersOnPostgres`. The case `exact-citext-off-path` keeps its answer.
