# Edits to the server's word lists went unseen

**Found** by a tester. With one more line in `unaccent.rules` and in `english.stop`, two searches each lacked a row.

**Cause.** Nodes have the lists that PostgreSQL comes with, and no catalog shows the server's files.

**Fix.** At a reload and with each whole description, the reader asks the dictionaries about the known stop words, about 13,000 characters, and all that the two files list. A difference refuses the search.
Only a superuser can read the files, so a function of the setup's does that. It gives only the first word of each of their lines. The periodic comparison finds an edit that no reload follows.

**Still open.** If no superuser ran the setup, an added stop word is missed, as is a rule for several characters or for one outside the sample. No question lists a dictionary's words.
And an edit has no place in the log, so it counts only from the next reload or comparison.

**Why no fix is possible.** Take two servers that differ in one added stop word, and a role that may not read files. Only a question with that word gets different answers, and the word may be any.
Asking about each word of each row and query breaks the promise that subscriptions send the primary no query. Refusing both ends English search on every managed service, where nobody can edit the files.
As for the delay, each session of PostgreSQL keeps the list that it first read. Until nodes see an edit, they answer as a session that began before it does.

**Test.** `TestASearchIsRefusedIfTheServersWordListWasEdited`, whose last case is expected to fail.

**A last search,** by reasoning, found no other way to read the file. A dictionary's template fixes its file's extension, so no synonym dictionary can list `english.stop`.
`pg_backend_memory_contexts` gives the list's size, but takes a privilege, and there is no true size to compare it with.

**Mostly closed** in 0.4.0. What nodes cannot verify is refused until the operator accepts it: see [server-libraries](../server-libraries.md).

**Open again,** where a server of one's own has a managed service's role, as after a restore of its roles, or under a self-hosted Supabase. Another developer (a model) checked the argument, and found no way to read the file either.
To require `--accept word-lists` there too would refuse English search on every managed service until a new setup. A second mark of each service, such as one of its settings, would narrow it, but none could be tried on the service, and a wrong one refuses.
The test's case with `rds_superuser` is expected to fail.
