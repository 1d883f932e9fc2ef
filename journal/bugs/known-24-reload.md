# Two reloads within a second can hide a setting

**Open.** It is what is left of [known-24](known-24.md), whose expected failure had gone when the guarantees took it as an assumption.

**How it shows.** `row_security` is switched off in the server's files, a row is written, and the setting is put back, with both reloads between two ticks. The row is delivered, though a new session would have had an error at that moment. No forbidden row is shown.

**The argument was checked again,** by a model that had not made it, and holds. A reload leaves nothing in the log, and a session keeps only the time of the last. These were weighed besides:

| option | why not |
|---|---|
| Reset everyone if a file was edited and no setting differs | Tools that manage configuration write the same file again, and the files' times take a superuser's setup. An edit that also changes another setting would still pass. |
| Have the lookout report each reload | Signals that come before its next statement count as one. |
| Reset everyone at each reload amid writes | It is sound, and costs that for every edit of `pg_hba.conf`. |

**Test.** `TestTwoReloadsBetweenTwoTicksConcernThoseWhomAnotherSettingFails`, which is expected to fail.
