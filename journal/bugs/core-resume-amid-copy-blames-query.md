# A passing refusal was a 400

**Found by** a tester of the core (a model).

**How it showed.** A stream resumed with a changed claim while its table was being copied, and got `55006` with the status 400, so an application would give a good query up.

**Cause and fix.** The status went by the code alone. Any error with a time to retry is now a 503. There is no cost.

**Test.** `TestARefusalForNowDoesNotBlameTheRequest`.
