# postgres-15

It had the cause and the fix of [postgres-1](postgres-1.md).
