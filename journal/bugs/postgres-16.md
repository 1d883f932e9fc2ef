# An extension or a range type reset everyone

**How it showed.** Creating, dropping or rolling back one reset the readers of unrelated tables.

**Cause.** Any grave of a cast or an operator class, even a row that was not yet committed, put everyone in doubt.

**Fix.** A cast's grave counts only between two present types. A class's counts only once a change to one has been committed, which has every prepared statement planned again. A cast from an array counts for its element's type.

**Cost.** None measured. `ALTER DATABASE … SET` still resets everyone.

**Test.** `TestTheCastsAndClassesOfANewTypeDisturbNobodyElse`.
