# After a long scroll, the visible rows stayed loading

**How it showed.** Rows with a hook each were replaced every frame for 20 s. The last were then `loading` for about as long. Found by two testers of the clients (models).

**Cause.** A node reads 500 requests a second, and those of rows that were long gone stood first in line.

**Fix.** Past a burst, the client holds subscribes back to that rate, and never sends one that is closed meanwhile.

**Cost.** Past 2,200 requests at once, a client that closes queries opens 450 a second at most.

**Wrong turns.** Counting only closes began too late, since a hook's query lingers for a second. Counting their whole debt held the last rows back for seconds.

**Test.** "hooks that come and go…" in `clients/js/test/react.test.tsx`.
