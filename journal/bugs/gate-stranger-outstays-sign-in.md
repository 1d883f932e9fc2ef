# A stranger outstayed the time to sign in

**How it showed.** A connection with no token that pinged 400 times a second was still served after 45 s. Found by a tester of the gateway (a model).

**Cause.** Output that a client takes extends its deadline, and its own pongs were such output.

**Fix.** Output extends no deadline before a good token, also while the connection closes.

**Cost.** None.

**Test.** `TestAStrangersPongsDoNotExtendTheTimeToSignIn`.
