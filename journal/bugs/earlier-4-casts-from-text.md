# An application's cast from text ran inside the description

**How it showed.** With a cast from `text` to a number or a boolean, the setup or a look called its function, and failed if that did.

**Cause.** Fanlight's SQL converted text with `::`.

**Fix.** It calls the types' input functions.

**Cost.** None.

**Test.** `TestSetupIgnoresTheDatabasesDefaults`.
