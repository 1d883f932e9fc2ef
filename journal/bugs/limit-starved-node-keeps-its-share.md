# A starved node kept most of its users

**Found by** a tester of the system's limits (a model).

**How it showed.** A follower lost CPU beside four with room. Its users were late in 32 of 40 seconds, and it kept 895 of 1,000.

**Cause.** Below 2 s of lag nothing shed, and peers at the mean never said that they had room.

**Fix.** [Shares by spare cores](../shares-by-spare-cores.md) already passed the tester's script on four nodes, with 5 late seconds. The model then showed two more ways. Peers a fifth over the mean took nobody, however late the sender, and a node that was late with cores to spare never cut its share.
[Now](../grants.md) any peer with cores relieves a node that is late, and one with three times its peers' delay cuts its share whatever the reason. One that loses 38% of its cores does so after a second, where it took three.

**Cost.** Peers can go past a fifth over the mean while another node is late.

**Tests.** `TestANodeThatLosesHalfOfItsCoresIsNeverStale` and `TestANodeThatIsLateAloneGivesUpClientsWhateverItsCores`.
