# `status` blamed the login for a dropped schema

**How it showed.** A tester (a model) who followed the manual found it. After `DROP SCHEMA fanlight CASCADE`, `status` said that the database refused each node's login, and never named the setup.

**Cause.** One text stood for every refusal.

**Fix.** The problem has the refusal's own words and remedy. That also holds where only the taking of the lease is refused, which the read before it used to hide.

**Test.** `TestARefusalComesWithItsRemedy`.
