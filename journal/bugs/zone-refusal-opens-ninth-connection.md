# Nodes that could not hear each other had nine connections

**Found by** a tester of partitions. Twelve nodes filled the role's six places, and for a moment a third sender joined the reader's two.

The cause, the fix and the test are those of [history-ninth-connection-at-roles-limit](history-ninth-connection-at-roles-limit.md).
