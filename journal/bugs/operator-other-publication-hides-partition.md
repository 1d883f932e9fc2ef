# An edit of the other publication loses a partition's writes

**Found by** a tester of the operator's tools, who added the parent to the other publication with `publish_via_partition_root`. Wrong and forbidden rows stayed live.

**Cause.** PostgreSQL then sends the changes as the parent's, which nodes ignored. A table's version covered only its own publication.

**Fix.** PostgreSQL describes the partition right after the parent, so the decoder knows which it is, and has it copied again. That alone would miss a `TRUNCATE`, which is not sent at all.
So a partition's version also has any later edit of the other publication. That alone would miss one that has been detached since.

**Cost.** Partitions are copied again when the other publication is altered, as when the reader switches it off for a dropped identity index.

**Test.** `TestTheOtherPublicationHidesNoChangeOfAPartition`.
