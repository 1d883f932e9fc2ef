# A label that was first used and renamed in one span stayed in the rows

**How it showed.** Rows kept the old label, and passed a policy that hid the new one.

**Cause.** Only the types and labels of the old stamp were compared. The log has each row as it printed when it was written.

**Fix.** A table is also copied again if one of its enums has a label that is new to the stamp and has a grave, as a rename leaves, or if it has a composite type that is new to the stamp. Copying at every new label would have made `ADD VALUE` cost a copy.

**Cost.** A table's first column of a composite type costs a copy.

**Test.** `TestRowsAreCopiedAgainIfTheLogMayHaveAPassingSpelling`.
