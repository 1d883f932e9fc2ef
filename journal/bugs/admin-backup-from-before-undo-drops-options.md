# A return to before `setup --undo` dropped the later options

**How it showed.** A tester (a model) of the operator's tools found it. The setup was undone and made again with `--leave-out`. After a restore to an earlier base backup, the table was served.

**Cause.** `recall_options` ignored each record of another first setup than the database's, without asking which was the later.

**Fix.** A record of a later first setup in this very database counts. Its settings replace the earlier ones even where it gave none. What either leaves out stays out.

**Cost.** It takes this release's `fanlight setup`.

**Test.** `TestTheOptionsOfALaterFirstSetupHoldAfterAReturnToBeforeIt`.
