# Named queries, roles and types

Topic: Clients and sign-in

In an adopter's trial the allow-list refused Drizzle's `inArray` with three ids after passing it with two, served all roles alike, and
logged no refusal. A query with a wrong row type compiled.

**A name travels as the SQL,** after an `@`, which begins no statement. A new request would have needed a new protocol, and each client and command changed.
The gateway replaces it before it counts limits and signs cursors, so a resume under a changed definition gets a reset.

**Comments begin with `@`.** With `-- roles:`, a remark in an existing list would have begun to refuse users. A misplaced `@roles` is an error, since ignoring it
leaves a query open to all. A name may repeat with the same query, because a Kubernetes volume shows each file twice.
A tester (a model) found that one inside a block comment, or after other words, was still ignored, and that `-- @roles staff -- never anon` let `anon` in. These are errors now.

**A refresh can change the role.** Keeping each text to judge it again costs memory on every connection. So a connection that has used a query with roles is closed
with a time to retry, and its resumes are judged.

**Lists.** `IN ($1, $2)` has the shape of `IN ($1)` only if those parameters stand nowhere else. Otherwise a client could part two places that the list ties to one value.

**Null.** Calling every column nullable is right and tiresome. The plan shows which outputs are a table's `NOT NULL` column with no outer join
between, and any node that it does not know counts as nullable.

Not done: bounds on parameters, a mode that only records, and unions of an enum's labels.

## Rare cases, as of 0.4.0

- Once a connection has used a query that is only for some roles, a refresh to another role closes it with a time to retry.
- The types of `fanlight types` follow the default parsers. A column may be `null` unless it is a count or a table's `NOT NULL` column. An array is taken to have one dimension. For a list, write `= ANY($1)`. A string for a JSON parameter is JSON text.
- A query has at most one `@name` and one `@roles`. Comment a query out together with its annotations: a list in which they are left above it is refused, with the line.
