# flaky-3: `TestTheDashboardInABrowser` failed one run in three

**How it showed.** The selection was lost whenever the node that the test killed had the lowest of three random ports.

**Cause.** The test was wrong. It selected the first row's link, and a node that is down rightly loses its link.

**Fix.** It selects the row of the node that serves the page, which is never down, and also requires that the selection is not empty. A second model, which wrote neither, found it as strict as before.

**Cost.** Nothing.

**Test.** The test itself.
