# The setup of 0.2.0 forgets a later setup's options

**Found by** a model that went back to 0.2.0 after [trying the upgrade](upgrade-to-0.3.0.md). It is open.

**Cause.** The options are now kept in a publication's comment, and the setup drops the functions in which 0.2.0 kept them. That release's setup finds none, so its nodes publish the tables that were left out. Grants and policies still apply. Nodes of 0.3.0 ask for a new setup instead.

**Remedy.** Going back needs no setup. If you run the old one, give it `--leave-out` and `--setting` again.

**Not tried.** `fanlight.choose` could keep `option_left_out` current too. `chosen.sql` takes that function for the trace of an older dump, and would need another sign.
