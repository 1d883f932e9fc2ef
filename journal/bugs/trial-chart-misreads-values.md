# The chart misread an empty value, a list and zero

**Found by** a tester who tried the product as a new user (a model).

**How it showed.** An empty `FANLIGHT_ADMIN_PASSWORD:` in `env` made the password `null`, in place of the Secret's. A list of roles became JSON, so the node refused everyone. `replicas: 0` gave three nodes.

**Cause.** Every value that was no text went through `toJson`, and Helm's `default` takes 0 for unset.

**Fix.** One helper spells a setting: an empty one gives nothing, and a list is joined with commas. A schema refuses unknown keys and wrong types, since a misspelt `networkPolicy.clientsFrom` would leave the port open in silence.

**Cost.** A file of values with a key that the chart never read is now refused.

**Test.** `TestTheChartTakesValuesAsTheyAreMeantOrRefusesThem`.
