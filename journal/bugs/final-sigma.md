# A sigma was taken for final where PostgreSQL does not

**How it showed.** A tester (a model) of the fixes found it. Under `PG_UNICODE_FAST`, `initcap('ΟΔΟΣ.ΑΘΗΝΑ')` ended the first word in `ς`, and so did `lower('ʰΣ')`, also under ICU.

**Cause.** Each word was lowered alone, though a sigma's context runs past a full stop. Package `cases` also counts a character that both has a case and ignores it, which PostgreSQL and ICU skip.

**Fix.** `value.LowerSigmas` decides each sigma by Unicode's rule, over the whole text, before anything else is converted. The tester's 5,008 texts then agreed.

**Cost.** One more search of a text beyond ASCII. Not measured.

**Test.** `TestASigmaIsFinalAsInPostgres`.
