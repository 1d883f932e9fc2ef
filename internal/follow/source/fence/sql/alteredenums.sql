-- The enums with a label that is newer than they are. The link from an array type to its element is never written again.
SELECT DISTINCT enumtypid FROM pg_enum e WHERE NOT EXISTS (
  SELECT FROM pg_depend d WHERE refclassid = 'pg_type'::regclass AND refobjid = enumtypid AND deptype = 'i' AND d.xmin = e.xmin)
