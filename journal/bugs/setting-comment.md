# Other line ends or a note undid `--setting`

**Found by** a tester (a model) of the operator's tools.

**How it showed.** Users got the rows of the database's default tenant, also after another setup, in two cases: a plain dump had been saved with CRLF and restored, or someone had run `COMMENT ON SCHEMA fanlight IS '@omit'`.

**Cause.** The list is the schema's comment, with a mapping on each line. A carriage return became part of the claim's name, which no token has. And any comment won over the list's copy, so a note read as an empty list, which the next setup then copied.

**Fix.** A line ends at either character, and blanks around a mapping or its claim do not count, on the stand-in and in `--setting` too. Only a comment that has nothing but mappings replaces the list. Any other adds its mappings to the copy, and a setup without `--setting` leaves its text alone.

The same tester found that `--setting 'a.b=x c.d=y'`, or a claim in literal quotes, was taken as one claim that no token has, with the same leak. Those are now refused.

Nothing else that the setup stores depends on line ends: the options and the lease are JSON on one line, and the SQL's own strings break only where blanks are ignored.

**Cost.** A claim whose name starts with a blank needs a JSON pointer, and one whose name ends with a blank or a quote cannot be mapped. A note that looks like nothing but mappings, such as `team.owner=ann`, is still taken for the list. A list that a note replaced under 5b3f869 has no copy, and must be given again.

**Tests.** `TestADumpWithOtherLineEndsRestoresTheSameSetup`, `TestOnlyAListReplacesTheMappedSettings`, `TestMappedSettingsAreReadWhateverTheirLineEnds`, `TestAMistypedMappingIsRefused`.
