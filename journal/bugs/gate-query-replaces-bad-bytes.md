# POST /query answered for other text than was sent

**How it showed.** `café` in Windows-1252 got HTTP 200 and a count of 0. Found by a tester of the gateway (a model).

**Cause.** `encoding/json` puts U+FFFD in place of bad bytes, and of an escaped half of a surrogate pair.

**Fix.** `/query` and `/explain` read their bodies through `readJSON`, which refuses both with `22021`. `fanlight explain` checks its arguments, which its encoder would have mended alike.

**Cost.** One more pass over a body.

**Test.** `TestABodyThatIsNotUnicodeIsRefused`.
