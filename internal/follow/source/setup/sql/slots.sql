-- How the names of the nodes' slots begin, and did before the database was renamed. Nobody drops any other slot.
SELECT fanlight.set_option('slots', ARRAY(
  SELECT unnest(fanlight.kept('slots'::text)) UNION SELECT concat('fanlight_', current_database(), '_')
  UNION SELECT rtrim(slot_name, '0123456789') FROM pg_replication_slots WHERE database = current_database() AND NOT temporary AND
-- include own-slot
  ORDER BY 1));

-- The node that reads the log calls this before it makes a slot.
CREATE OR REPLACE FUNCTION fanlight.claim_slots(prefix text) RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '20ms' AS $$
  SELECT fanlight.check_caller();
  SELECT fanlight.set_option('slots', array_append(noted, prefix)) FROM fanlight.kept('slots'::text) noted WHERE prefix <> ALL (noted)
$$;
