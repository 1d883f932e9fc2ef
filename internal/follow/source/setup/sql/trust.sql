-- Whether the schema is as this release's setup left it.

-- The setup of an earlier release would lose the options, and publish what is left out. It drops fanlight.settings, so this
-- makes it fail and change nothing. Its error can quote only this name.
CREATE OR REPLACE VIEW fanlight.first_undo_the_setup_of_the_later_release AS SELECT count(*) FROM fanlight.settings WHERE false;

-- An earlier release's dump puts back that release's functions, which know nothing of the records. Nodes call this before they trust those,
-- and name the edition that they need, since the dump's own check would pass.
CREATE OR REPLACE FUNCTION fanlight.check_edition(needed int) RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF (
-- include edition
  ) < needed OR EXISTS (SELECT FROM pg_class WHERE relnamespace = to_regnamespace('fanlight') AND relname = 'setting_claims') THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'a dump or a setup of an earlier release has replaced parts of the schema fanlight';
  END IF;
END $$;

-- Nodes of earlier releases call this. Before edition 2 they would serve a column that is left out, and the call does not tell whose it is.
CREATE OR REPLACE FUNCTION fanlight.check_release() RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM fanlight.check_edition(EDITION);
  IF '2' <> ALL (fanlight.kept('editions'::text)) AND fanlight.left_out_columns() <> '[]' THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'fanlight setup leaves out columns, which this node''s release would serve: upgrade it';
  END IF;
END $$;

CREATE OR REPLACE FUNCTION fanlight.check_strangers() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
BEGIN
-- include check-owners
  IF EXISTS (
-- include other-triggers
  ) THEN
    RAISE insufficient_privilege USING MESSAGE = 'permission denied: fanlight.control has a trigger that is not Fanlight''s';
  END IF;
END $$;

-- Each statement that writes the control row has this as a condition. It claims to be immutable, so that planning calls it. That
-- comes after the table is locked and before any trigger fires, and again whenever the triggers have changed.
CREATE OR REPLACE FUNCTION fanlight.safe_to_write() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  PERFORM fanlight.check_caller();
  PERFORM fanlight.check_strangers();
  RETURN true;
END $$;
