# dev refused URLs that setup takes

**How it showed.** `dev --db` failed with `?keepalives=1` or `?gssencmode=disable`. With a socket's directory as the host, it failed and printed the engine's new password. Found by a tester (a model) of the operator's tools.

**Cause.** `dev` gave those options of libpq's to the server, and read the engine's URL with `net/url`, whose error quotes it.

**Fix.** `dev` reads the URL [as every command does](libpq-options.md), and finds the password as `setup` splits a URL. It costs nothing.

**Test.** `TestDevTakesTheURLsThatSetupDoes` in `e2e`.

**Beside it.** `dev --db` also failed if the application's own `auth.jwt()` fails without a token, since it ran the function to see whether it is there. It now only has a call parsed, since planning one runs a function that is declared `IMMUTABLE`. Two testers found those, and the same test has them.
