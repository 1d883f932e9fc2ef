# Three settings stopped the reader

**How it showed.** Under a database's `exit_on_error = on`, errors that Fanlight's SQL catches were fatal. Under `restrict_nonsystem_relation_kind =
'view'`, its own views failed. A custom setting's name in another database's encoding failed the description.

**Cause.** Sessions took over those defaults.

**Fix.** The sessions of nodes and of the setup override the first two. A name that is not UTF-8 is left out, since no query
can spell it, and such a value is withheld.

**Test.** `TestDefaultsThatRestrictASessionAreOverridden` and `TestASettingInAnotherDatabasesEncoding`.
