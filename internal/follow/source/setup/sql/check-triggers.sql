-- While the triggers were off, a table may have been rewritten unseen.
DO $$
BEGIN
  IF to_regproc('fanlight.triggers_enabled') IS NOT NULL THEN
    PERFORM FROM fanlight.state FOR UPDATE;
    IF NOT fanlight.triggers_enabled() THEN
      TRUNCATE fanlight.recopy;
    END IF;
  END IF;
END $$;
