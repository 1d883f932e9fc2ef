# Nodes that are upgraded before the setup look well until none can read

**Found by** a tester of the operator's tools. Once the last old node stopped, none was ready, and `status` did not say why.

**Cause.** A follower uses only the control row, so a missing function showed only at a takeover.

**Fix.** The schema has an edition, and a node's first login stops it if that is too old. In an earlier release's directory the node asks before it converts anything. The edition is in the text of a function that every release has, so an older dump takes it back too.

**It came back.** An earlier release's directory was known by its lack of the file of options, which 0.3.0 has. So a node that was started too early raised
the format of 0.3.0's directory and then stopped, and the old program could not start again. Nobody saw it until 0.3.0 joined the releases that the tests upgrade from.
The label's format now decides, which holds for every later release too. Add a release to those tests as soon as a format rises.

**Cost.** That first start waits up to 3 s for a database that is away. It then converts the directory, and stops when the database answers.

**Test.** `TestEachOtherOrderOfAnUpgradeWorksOrStopsAndChangesNothing`.
