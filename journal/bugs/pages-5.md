# pages-5: a selected query was lost when its rank changed

**How it showed.** On the dashboard, text that was selected in the table of queries went to another query or vanished.

**Cause.** Rows were matched by place.

**Fix.** They are matched by key, and it is the rows without the selection that move.

**Cost.** Nothing.

**Test.** `TestTheDashboardInABrowser`.
