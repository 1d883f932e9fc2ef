# A double tap finished two jobs in the technician's app

**Found by** a tester (a model) of the pages, with six smaller faults.

**How it showed.** The next job slid under the finger. A sign-in that failed left a blank page, or saved the error as the token. Any name signed in. A failing write gave no reason, the server did not start twice on one directory, and buttons were too small for a thumb.

**Cause.** The example had only been tried on its good path.

**Fix.** Finish rests for 0.6 s, and hands the focus to the heading, which names the user. Each request's failure is shown in words. The server knows its two users, and keeps tables that are there. Controls are 44 px high.

**Cost.** None.

**Test.** `TestTheTechniciansAppWorksOffline` taps twice and signs in under a wrong name. The other five have no test.
