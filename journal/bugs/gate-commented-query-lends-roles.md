# A query that was commented out lent its roles to the next

**How it showed.** A retired query and its `-- @roles anon` were wrapped in `/* */`. Visitors could then run the next query, which was only for `authenticated`. Found by a tester of the gateway (a model).

**Cause.** A regular expression over the raw text found annotations, also inside other comments. Each went to the next statement, and roles added up.

**Fix.** Annotations come only from the scanner's line comments. A query has one `@roles`, so a leftover can never widen it. An annotation above a query that is commented out refuses the list, since a `@name` would otherwise pass to another query.

**Cost.** A list with two `@roles` for one query, or with such a leftover, no longer loads.

**Wrong turns.** Allowing only annotations between an annotation and its query would refuse an ordinary description there. So only a comment that holds a statement and its semicolon counts. A pattern alone took prose for one, as a reviewer (a model) saw, so it must parse too.

**Test.** `TestAQueryThatIsCommentedOutLendsNothing`.
