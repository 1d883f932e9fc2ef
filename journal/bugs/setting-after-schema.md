# The setup committed the schema before `--setting`

**Found by** a tester (a model) of the operator's tools.

**How it showed.** The schema `fanlight` had been dropped under running nodes, and the operator ran `fanlight setup --setting app.tenant=tenant` again. With 150 ms each way on the operator's link, a user got the rows of the database's default tenant in 8 runs of 8, until a second reset. With 50 ms it was 0 of 4. A setup that was interrupted at that point would have left it so.

**Cause.** The setup committed the schema, and wrote the list in a later transaction on a new connection. Nodes that started between the two found no mappings. `--print` gave the same two transactions.

**Fix.** The list is written in the transaction that makes the schema, as `--leave-out` is.

**Cost.** None.

**Test.** `TestTheSchemaIsCommittedWithItsMappedSettings`.
