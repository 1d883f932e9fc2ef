-- A second grant of a role changes only the options that it names.
CREATE ROLE staff; CREATE ROLE temp_worker; CREATE ROLE auditor NOINHERIT; CREATE TABLE payroll (cents int); GRANT SELECT ON payroll TO staff
=> GRANT
GRANT staff TO temp_worker WITH INHERIT FALSE; GRANT staff TO auditor WITH INHERIT TRUE; GRANT staff TO temp_worker, auditor
=> GRANT ROLE
b> SET ROLE temp_worker; SELECT count(*) FROM payroll
=> ERROR 42501
b> SET ROLE auditor; SELECT count(*) FROM payroll
=> SELECT 1 (0)
GRANT staff TO temp_worker WITH INHERIT TRUE
=> GRANT ROLE
b> SET ROLE temp_worker; SELECT count(*) FROM payroll
=> SELECT 1 (0)

-- A custom setting that was once set is empty, and not missing, whatever takes it back.
SELECT current_setting('app.never', true) IS NULL
=> SELECT 1 (t)
BEGIN; SET LOCAL app.committed = '1'; COMMIT; SELECT current_setting('app.committed', true) = ''
=> SELECT 1 (t)
BEGIN; SET app.rolled_back = '1'; ROLLBACK; SELECT current_setting('app.rolled_back', true) = ''
=> SELECT 1 (t)
SELECT set_config('app.called', '1', true)
=> SELECT 1 (1)
SELECT current_setting('app.called', true) = ''
=> SELECT 1 (t)
SET app.cleared = '1'; RESET ALL; SELECT current_setting('app.cleared', true) = ''
=> SELECT 1 (t)
SET app.discarded = '1'
=> SET
DISCARD ALL
=> DISCARD ALL
SELECT current_setting('app.discarded', true) = ''
=> SELECT 1 (t)
