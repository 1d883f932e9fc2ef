# A node erased the stand-in's database

**Showed.** `fanlight node --dir` on the stand-in's directory deleted its log and replaced its checkpoint.

**Cause.** Both use the same file names, so the node took the files for missing or damaged.

**Fix.** A node refuses a directory that has `slots`, which every release of the stand-in writes before its first commit, or a checkpoint without a history. It marks its own with the file `node`, which the stand-in refuses. It costs one empty file.

**Test.** `TestANodeAndTheStandInRefuseEachOthersDirectory`.
