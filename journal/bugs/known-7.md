# A table that had a left-out name between two looks is published

**Found by** the author of [the first fix](traceless-left-out.md), who left it open.

**Cause.** A trace was taken for the whole story, as when a key's name cleared a renamed table.

**Fixed.** A new table that was renamed may have had any name, and so may one that was moved later, or a new schema that was renamed.
A former partition is known also if its parent has grown or gone. After a restore, the last census counts by name. A table that the reader had already seen as wanted stays so.

**Cost.** Under a pattern with `*`, or one whose table does not exist, a table that is built and renamed in one migration stays out, unless it takes a known table's name. The test's case `j` said the opposite, and was changed.

**Tried and taken back.** The first fix also suspected whatever could have erased a trace. I guessed that innocent cases would be rare. A tester then had three everyday migrations refused:

| Suspected | Also refused |
|---|---|
| a new schema that was written after its table | every new tenant whose `GRANT USAGE` comes last |
| a new owner, unless the key bears the table's name | `CREATE TABLE` and `OWNER TO`, with a key as some tools name it |
| columns that fit a left-out parent's by place | a table with grants on its columns |

**Fixed next, by dead rows.** After those the live catalogs are the same as after the innocent migration. But the slot keeps the old rows, and an index scan counts their entries.
So a rewritten new table stays out if a pattern's name has just vanished from its schema, and likewise for a schema's name. A new table that has lost a parent stays out if a left-out parent has lost a child.
Only a name that a pattern spells out counts, since [counting all under a `*` refused everyday tables](refix-dropped-name-leaves-out-others.md).

That costs a table without a usual key that is made and given an owner, or a new tenant, while the slot still keeps the rows of that very name's drop: it stays out.

**Fixed last, by the table's own rows.** Asking which names had vanished was the wrong question, and failed under a `*` and beside any open migration. An update gives a row an entry in every index or in none.
So a row whose OID has more old entries than its name was renamed, and no other was. That is now asked of each new table's type and each new schema, where a new owner, a grant or a move had excused it.
It costs a table that is made, renamed and given an owner under a pattern with `*`: it stays out, as it did already without the owner.

**Narrowed again, by sequences.** A serial or identity column's sequence keeps the table's first name, as a key does, and also where a tool names keys its own way. That needs no slot, and holds for a table in a known one's place.
Names of `NOT NULL` and other constraints were passed over, since `LIKE` and partitions copy them to innocent tables.

**What remains** is for a table with neither. Nothing keeps dead rows before nodes have a slot, and there no fix is possible. `CREATE TABLE cards; RENAME TO a; OWNER TO x` and `CREATE TABLE a; OWNER TO y; OWNER TO x` leave the same live rows, with the same command numbers.
Refusing both was tried above. A slot from the setup on would keep the log of a database that no node may ever follow.
With a slot, the old entries of another table that has just had the same name can hide a rename, and a table in a known one's place is wanted as that was. No scan can tell whose a dead entry is.

**Tests.** `TestATableThatNobodySawUnderItsLeftOutNameStaysOut`, `TestALeftOutNameWhoseTracesAreErasedIsNoticed`, `TestASequenceShowsTheFirstNameWithoutASlot`.

**Why no fix is possible.** Before a slot exists, a hidden rename and an innocent migration leave the same catalog and no log, so any reader treats both alike. The two cases with a slot are not proved so: we only know of no scan that tells them apart.
None breaks a promise, since the table goes only to roles that may read it.

**Listed again.** A sentence in the limits is no fix, so this is a known issue with its expected failure, `TestARenameThatANewOwnerHidesIsNoticedWithoutASlot`.
