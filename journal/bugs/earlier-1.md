# Revoking a built-in function from PUBLIC stopped every table

**How it showed.** After `REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC`, nothing arrived, also after a new setup.

**Cause.** The engine's role called built-in functions with `PUBLIC`'s rights.

**Fix.** A superuser's setup grants that role the built-in functions that everyone had at first, apart from those that write large objects. Another
login's setup fails and names a function that nodes lack. `--undo` revokes the grants.

**Cost.** Results are stale from such a revoke until the setup is run again, as the log advises.

**Test.** `TestBuiltInFunctionsThatPublicMayNotCall` and `TestAnOwnerIsToldWhichFunctionNodesLack`.
