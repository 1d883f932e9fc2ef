# postgres-7

It had the cause and the fix of [postgres-1](bug-postgres-1.md).
