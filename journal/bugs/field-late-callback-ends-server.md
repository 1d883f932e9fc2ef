# A late statement with a callback ended the application's server

**Found by** a tester of the offline client (a model).

**How it showed.** After one branch of a write was refused, another called `db.query` with a callback, as Knex does. The callback was never called, and an unhandled rejection ended Node.js.

**Cause.** The lent connection answered every late call with a rejected promise.

**Fix.** It fails a call as `pg` would: through its cursor or stream, its callback, or its promise. There is no cost.

**Test.** "a statement that comes after the write has failed is not sent".
