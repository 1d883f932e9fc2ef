# After `REASSIGN OWNED`, the setup's errors led nowhere

**How it showed.** Fanlight's schema passed to a role without `REPLICATION`. A superuser's setup and `--undo` said to log in as that role, whose own setup and `--undo` failed too. Found by a tester (a model).

**Cause.** A superuser must not run what another role's schema holds. That role may not drop a slot, and may have no login.

**Fix.** Both errors name the `ALTER ROLE` that it needs. After that its `--undo` works, and then a superuser's setup.

**Cost.** None.

**Test.** `TestErrorsNameTheWayOutAfterReassignOwned`.
