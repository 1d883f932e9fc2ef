# Another schema's function or type reset the users of its name

**Found** with [harmless migrations](../harmless-migrations.md). Each new tenant, and each tenant's migration, reset all others who used a function or an enum of the same name.

**Cause.** Planning recorded those look-ups by bare name, and a stamp has one version for each.

**Fix.** Planning records the schema of each, also where it finds nothing. The inventory has each schema's part of a name's version. If those parts account for the whole change, only their schemas are in doubt.
That is the form which a relation's doubt has, and a node of an earlier release takes it for the whole name. So no format changed.

**Why it misses no change.** The whole name is still doubted in these cases.

- Anything else of that name has changed, such as an operator, a collation or a composite type, since the parts then do not add up.
- A dead row shows that something of that name came and went, or passed through another schema.
- One of the schemas may have had another name, and so been on any path.
- An extension's routine or a base type differs, since planning looks for those in all schemas.

Planning also looks in all schemas to learn whether [a reload](../reloads.md) could give a name another meaning. A plan that already counts for a reload has no more to learn there. Any other is still reset, so that it learns.

**Left.** So a name's first namesake resets those who find it by the server's own search path. With up to four schemas, planning tries each one's function, and then depends on it.

**Cost.** One more scan of the functions and types in each look that describes, and an entry for each in the stamp.

**Tests.** `TestATenantsFunctionsAndTypesConcernNoOtherTenant`. `TestAmongNamesakesOfFunctionsAndTypesEachChangedAnswerIsDoubted` moves such objects on and off the path at random, and wants each answer that PostgreSQL changes in doubt.
