# A copy that took over the name kept the copy's role

**How it showed.** A tester (a model) of the fixes found it. A dump without privileges was restored as `app_new`, got its setup, and was renamed to `app`. The nodes' role had no grants there, and another setup gave it none. Undoing left that role with its login.

**Cause.** The setup kept the role that it had recorded, as for any renamed database.

**Fix.** If a role with the database's name and a node's attributes exists, the setup takes that one. It remembers the former, and undoing drops both. A role with sessions in another database keeps its login.

**Cost.** After such a swap without privileges, nodes wait for that setup.

**Test.** `TestACopyThatTakesOverTheNameGetsThatNamesRole`.
