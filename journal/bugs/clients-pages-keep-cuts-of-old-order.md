# An endless list repeated rows after a change of collation

**Found by** a tester of the clients (a model).

**How it showed.** A scrolled list was live with four rows twice. After an enum's label was renamed, another ended with `22P02`.

**Cause.** The rows at which a list is cut were taken to stay valid values, and in order.

**Fix.** Cuts that have changed places leave an empty page and then a repeated row. The list ends before that, and drops the later cuts. A list that worked and then gets an error of class 22 starts again uncut.

**Cost.** With the other fixes of that day, the bundle grew to 20,089 bytes with gzip, and its bound went from 20 kB to 21. The list gets shorter then, and the error shows until the first page is there. A repeated row with a value of an unknown class is not recognised.

**Wrong guesses.** Dropping the cuts at each reset was weighed. It would lose the reader's place at every migration, and `expired` can hide one.

**Test.** "a list repeats no row…" and "a list starts again…" in `clients/js/test/pages.test.ts`.
