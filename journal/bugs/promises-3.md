# promises-3

It had the cause and the fix of [promises-2](promises-2.md).
