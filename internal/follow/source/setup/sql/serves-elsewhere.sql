-- Whether the role named `engine` is marked as another database's, by a setting that never applies and that no dump has.
EXISTS (SELECT FROM pg_db_role_setting, pg_database d
  WHERE pg_get_userbyid(setrole) = engine AND concat('application_name=fanlight of ', d.oid) = ANY (setconfig) AND datname <> current_database())
