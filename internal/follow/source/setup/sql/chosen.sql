-- Stores the lists that this setup was given, and takes over those of an earlier release.
DO $$
DECLARE
  changes jsonb := jsonb_in(textout(current_setting('fanlight.changes')));
  note text := (SELECT string_agg(line, chr(10) ORDER BY place) FROM fanlight.commented_claims WHERE NOT is_copy AND setting IS NULL);
  ignored text;
BEGIN
  SELECT min(setting) INTO ignored FROM fanlight.commented_claims
  WHERE NOT is_copy AND setting IS NOT NULL AND concat(setting, '=', claim) <> ALL (fanlight.option('settings'::text));
  IF ignored IS NOT NULL AND cardinality(fanlight.kept('record'::text)) > 0 AND NOT changes ? 'settings' THEN
    RAISE invalid_parameter_value USING MESSAGE = format(
      'the comment on the schema fanlight maps %s, which only --setting can: give that flag for each setting', ignored);
  END IF;
  SELECT min(pattern) INTO ignored FROM unnest(fanlight.kept('left_out'::text)) pattern WHERE pattern <> ALL (fanlight.option('left_out'::text));
  IF ignored IS NOT NULL AND cardinality(fanlight.kept('record'::text)) > 0 AND NOT changes ? 'left_out' THEN
    RAISE invalid_parameter_value USING MESSAGE = format(
      'a dump or a setup of an earlier release leaves out %s, and the last setup of this one does not: give --leave-out again', ignored);
  END IF;
  PERFORM fanlight.recall_options(NULL::jsonb, false) WHERE NOT fanlight.present_record() ? 'lost';
  PERFORM fanlight.choose(changes);
  IF EXISTS (SELECT FROM fanlight.commented_claims WHERE NOT is_copy AND setting IS NOT NULL) THEN
    PERFORM fanlight.run(format('COMMENT ON SCHEMA fanlight IS %L', note));
  END IF;
  PERFORM fanlight.run('DROP FUNCTION IF EXISTS fanlight.option_left_out, fanlight.option_settings, fanlight.option_uncapped,
    fanlight.left_out_by, fanlight.remembered_tables'::text);
  IF current_setting('fanlight.upgrading') = 't' THEN
-- include spare-dumps
  END IF;
END $$;
