# Streams at `/live` took all of a node's files

**How it showed.** With a limit of 1,024 files, 420 anonymous streams made a node exit when its log needed a new segment.

**Cause.** A stream takes three files, and the gateway counted two. A twentieth of a low limit was also too little for the rest of the node.

**Fix.** The gateway counts the socket that it dials to itself. It keeps back at least 256 files, or a quarter of a lower limit. The admin address takes a 64th of the limit, from 16 to 512 connections, and closes the longest idle one for a newcomer.

**Cost.** Below 5,120 files a node takes fewer clients: 768 in place of 969 at 1,024.

**Test.** `gateway`'s `TestASocketToItselfCountsAsAConnection`; `node`'s `TestIdleOperatorsMakeRoomForAHealthCheck`.
