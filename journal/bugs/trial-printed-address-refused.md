# An address is refused in the form that PostgreSQL prints

**Found by** a tester who tried the product as an adopter. `WHERE net = $1` got `0A000` for `203.0.113.7/32`, and for `::ffff:203.0.113.7`, which is how Node.js gives a client's address. So did the literal in `flags = '1010'`.

**Cause.** Nodes hold an address as its text, and took only a text that was already its own output. The operator's type is `inet`, whose output has no `/32`. Most texts that start with `::` were refused too, since PostgreSQL prints some of them as IPv4.

**Fix.** An address is parsed, and printed again by PostgreSQL's rules. Its short forms, such as `10/8`, are still refused. A literal of zeros and ones is a bit string's own output.

**Tests.** `TestAnAddressIsReadAsPostgreSQLReadsIt` compares 1,000 generated texts with the server, and `TestAPrintedAddressOrBitStringFindsItsRow`.
