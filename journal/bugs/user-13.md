# user-13: an empty variable stood for the working directory

**How it showed.** `FANLIGHT_DIR=` wrote the unfiltered tables there, and `FANLIGHT_ALLOWED_QUERIES=` allowed every `.sql` file below it.

**Cause.** The parser of flags takes an empty variable as given, and expands an empty path.

**Fix.** Empty `FANLIGHT_` variables are dropped before parsing. An empty `--listen`, `--peer` or `--admin` is refused, since it would mean every interface.

**Cost.** Nothing.

**Test.** The command's `TestAnEmptyVariableIsUnset`.
