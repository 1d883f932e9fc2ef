# Before the setup, `check` passes tables that its login will not serve

**Found by** a reader of the journal's list of leads.

**How it showed.** `check` passed a table of another owner's, and one with forced row security. After a setup by the same login, nodes refused both.

**Cause.** Until there is a schema, nothing says who will run the setup, and all tables counted as served.

**Fix.** A login that may replicate and create a schema, and is no superuser, is taken for that one.

**Weighed.** To judge as any login would refuse all tables to the read-only login of a CI, and forced row security to an owner whose setup a superuser will run.

**Test.** `TestADescriptionBeforeTheSetupRefusesWhatItsLoginWillNotServe`.
