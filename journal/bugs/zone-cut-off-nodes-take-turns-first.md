# Nodes without the database took their turns first

**How it showed.** A tester (a model) of partitions found it. The reader's and the standby's zones lost their route to the database. The third zone took over after 9.4 s.

**Cause.** The second stepped up only if both were silent. All others lined up by address, and each call that hung kept a place for 5 s.

**Fix.** The second also steps up when both say that they have trouble. In the line, a zone in which a node has trouble goes last. In the tester's script the pause is now 1.7 s.

**Weighed.** Not counting a dial that has yet to connect. Once a stalled database woke, all those dials would pass the limit of eight.

**Cost.** If the second's zone is cut off too, the pause can still take a call's 5 s.

**Test.** `TestTheZoneThatStillHasTheDatabaseTakesOver`.
