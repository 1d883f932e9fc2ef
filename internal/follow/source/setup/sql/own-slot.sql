-- Whether slot_name is one that nodes gave a slot of this database: under its present name, or under one that the schema has noted.
-- A name that is not plain has a hash in its place. This calls nothing that is in the schema, and works without one.
--
-- An earlier release noted no names, and a dropped schema has lost them. If no slot has the present name then, any of the form counts.
(SELECT slot_name ~ '^fanlight_[a-z0-9_]+_[0-9]+$' AND (slot_name ~ present OR slot_name ~ '^fanlight_private_[a-z0-9]{8}_[0-9]+$' OR coalesce(
    (SELECT bool_or(strpos(prosrc, concat('"', rtrim(slot_name, '0123456789'), '"')) > 0) FROM pg_proc
      WHERE proname = 'option_slots' AND pronamespace = to_regnamespace('fanlight')),
    EXISTS (SELECT FROM pg_publication WHERE pubname = 'fanlight')
      AND NOT EXISTS (SELECT FROM pg_replication_slots other WHERE other.database = current_database() AND other.slot_name ~ present)))
  FROM concat('^fanlight_', CASE WHEN current_database() ~ '^[a-z][a-z0-9_]{0,31}$' THEN current_database() ELSE '[0-9a-f]{8}' END, '_[0-9]+$') present)
