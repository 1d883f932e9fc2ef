  DECLARE
    strangers text := (
-- include strangers
    );
  BEGIN
    IF strangers IS NOT NULL THEN
      RAISE dependent_objects_still_exist USING MESSAGE = format(
        'the schema fanlight has or supports objects that are not Fanlight''s: move them with ALTER … SET SCHEMA, or drop them: %s', strangers);
    END IF;
    DROP SCHEMA IF EXISTS fanlight CASCADE;
  END;
