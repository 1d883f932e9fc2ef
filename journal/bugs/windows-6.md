# After an error amid a commit, a shared total was never dropped

**How it showed.** One of a user's queries failed, and the user left. The summary of another one stayed, and kept every later change of its table.

**Cause.** A rebuild forgot the user's scans without closing their summaries, and only a summary without users was retired.

**Fix.** A rebuild closes them. A summary is also retired, users or not, once its queue holds a commit that the log has dropped. Retiring it for a long queue alone would
hit one that is in use, at each wide commit. A summary that is still being built is no longer retired by its successor, which counted its bytes out twice.

**Cost.** None.

**Tests.** `TestARebuildLetsGoOfItsSummaries`, `TestASummaryThatItsUserNeverReadsKeepsNoCommitBeyondTheLog`. Every test that closes all its windows now requires that no summary has a user.
