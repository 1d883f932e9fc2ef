# After a long scroll, the visible rows stay loading (open)

**How it showed.** Ten rows, each with a hook, were replaced every frame for 20 s. The last ten were then `loading` for 18 to 21 s. Found by two testers (models) of the clients.

**Cause.** Most likely, and not traced: the client sends each subscribe and unsubscribe at once, a node reads 500 requests a second, and those of rows that are long gone stand first in line.

**Why it is open.** No fix was built. The client would have to pace its own requests, and drop a subscribe that is closed before it is sent. No row is wrong.

**Test.** "known bug long-scroll…" in `clients/js/test/react.test.tsx`.
